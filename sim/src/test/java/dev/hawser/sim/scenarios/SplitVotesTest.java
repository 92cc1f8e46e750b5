package dev.hawser.sim.scenarios;

import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hawser.peer.message.Message;
import dev.hawser.sim.world.Machine;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Each way in which an election goes wrong is settled by messages, well before the 300 ms of the shortest timer. */
class SplitVotesTest {
    @Test
    void aCandidateStandsAgainWhenTheDeadLeadersLastEntryArrives() {
        Stage.play(s -> {
            Stage.Dam last = s.dam(Message.Append.class, s.b, s.c, s.d, s.e);
            s.send(s.a, s.newAppend());
            s.until("the entry is sent", () -> last.held.size() == 4);
            Stage.Dam preVotes = s.dam(Message.VoteResponse.class, s.b);
            s.a.kill();
            s.until("all back B", () -> preVotes.held.size() == 3);
            last.release();
            s.run(MILLI);
            preVotes.release();
            s.within(50 * MILLI, "B takes appends", () -> s.replica(s.b).takesProposals());
        });
    }

    @Test
    void membersWithNewerLogsDoNotWaitForTheTurnsOfThoseBehind() {
        Stage.play(s -> {
            Stage.Dam entries = s.dam(Message.Append.class, s.b, s.c);
            s.commit();
            s.a.kill();
            entries.remove();
            s.within(70 * MILLI, "D or E leads", () -> s.anyLeads(s.d, s.e));
        });
    }

    @Test
    void ofTwoThatStandTogetherOnlyOneBeginsATerm() {
        Stage.play(s -> {
            long term = s.replica(s.b).term();
            Stage.Dam requests = twoStand(s);
            Stage.Dam others = s.dam((from, _, message) -> from.machine.equals(s.c)
                    && message instanceof Message.VoteRequest request && request.shard() == 0
                    && !request.ballot().preVote());
            requests.release();
            s.within(30 * MILLI, "B takes appends", () -> s.replica(s.b).takesProposals());
            assertEquals(List.of(), others.held);
            assertEquals(term + 1, s.replica(s.b).term());
        });
    }

    @Test
    void aSplitIsSeenFromTheRefusals() {
        Stage.play(s -> {
            long term = s.replica(s.b).term();
            Stage.Dam votes = bothBeginATerm(s);
            votes.remove();
            deliver(s, votes, held -> held.to() == (held.from().machine.equals(s.b) ? s.d : s.e).node);
            s.run(5 * MILLI);
            votes.release();
            s.within(50 * MILLI, "one leads", () -> s.anyLeads(s.b, s.c));
            assertEquals(term + 2, s.replica(s.leader(List.of(s.b, s.c))).term());
        });
    }

    @Test
    void aCandidateThatHasLostLeavesTheTermToARivalThatMayWinIt() {
        Stage.play(s -> {
            long term = s.replica(s.b).term();
            Stage.Dam votes = bothBeginATerm(s);
            Stage.Dam answers = s.dam(Message.VoteResponse.class, s.c);
            votes.remove();
            deliver(s, votes, held -> held.from().machine.equals(s.c));
            s.run(5 * MILLI);
            votes.release();
            s.never(200 * MILLI, "another term", () -> s.replica(s.b).term() > term + 1);
            answers.release();
            s.within(20 * MILLI, "C leads", () -> s.anyLeads(s.c));
        });
    }

    @Test
    void nobodyWaitsForACandidateThatHasDied() {
        Stage.play(s -> {
            Stage.Dam votes = s.dam((_, to, message) -> to == s.b.node && message instanceof Message.VoteResponse vote
                    && vote.shard() == 0 && !vote.ballot().preVote());
            s.a.kill();
            s.until("all vote for B", () -> votes.held.size() == 3);
            s.b.kill();
            s.within(100 * MILLI, "another leads", () -> s.anyLeads(s.c, s.d, s.e));
        });
    }

    @Test
    void aMemberThatCommitsWaitForIsAskedAgainSoonThoughANodeIsCongested() {
        Stage.play(s -> {
            s.run(5 * SECOND);
            s.d.kill();
            // A disk that has stopped says that work is queueing, for as long as it stays so.
            s.e.stallDisk(true);
            s.commit();
            s.run(SECOND);
            Stage.Dam lost = s.dam(Message.Append.class, s.c);
            s.send(s.a, s.newAppend());
            s.until("the entry is lost", () -> !lost.held.isEmpty());
            lost.remove();
            s.within(450 * MILLI, "it commits", () -> s.committed(s.a) == s.last(s.a).index());
        });
    }

    /** Kills A, and holds the requests for pre-votes until both B and C have sent theirs. */
    private static Stage.Dam twoStand(Stage s) {
        Stage.Dam requests = s.dam((_, to, message) -> to != s.a.node && message instanceof Message.VoteRequest request
                && request.shard() == 0 && request.ballot().preVote());
        s.a.kill();
        s.until("two stand", () -> requests.held.size() == 6);
        s.assume(requests.held.stream().allMatch(held -> isOneOf(held.from().machine, s.b, s.c)));
        return requests;
    }

    /** B and C each win their pre-votes without hearing of the other. Their requests for votes are held. */
    private static Stage.Dam bothBeginATerm(Stage s) {
        Stage.Dam preVotes = twoStand(s);
        Stage.Dam votes = s.dam((_, to, message) -> to != s.a.node && message instanceof Message.VoteRequest request
                && request.shard() == 0 && !request.ballot().preVote());
        preVotes.remove();
        deliver(s, preVotes, held -> held.to() == s.d.node || held.to() == s.e.node);
        s.until("both ask for votes", () -> votes.held.size() == 6);
        return votes;
    }

    private static boolean isOneOf(Machine machine, Machine... among) {
        return List.of(among).contains(machine);
    }

    /** Lets some of what is held through. */
    private static void deliver(Stage s, Stage.Dam dam, Predicate<Stage.Dam.Held> which) {
        dam.held.stream().filter(which)
                .forEach(held -> s.deliver(held.from().machine, s.world.machine(held.to()), held.message()));
        dam.held.removeIf(which);
    }
}
