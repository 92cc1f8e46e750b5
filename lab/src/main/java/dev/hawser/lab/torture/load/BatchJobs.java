package dev.hawser.lab.torture.load;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StreamAppend;
import dev.hawser.lab.torture.history.Call.Via;
import dev.hawser.lab.torture.history.Line;
import dev.hawser.lab.torture.history.Seen;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Sends a batch over some of a tenant's streams, often sends it again, and looks for its events by id. */
record BatchJobs(Caller caller, Jobs jobs) {
    private static final int DRAWS = 24;

    void run(Supplier<Account> accounts, SplittableRandom random) throws InterruptedException {
        Account first = accounts.get();
        List<Account> chosen = Stream.concat(Stream.of(first, first, first),
                Stream.generate(accounts).limit(DRAWS)
                        .filter(other -> other.stream.tenant().equals(first.stream.tenant())))
                .toList();
        Request.Batch batch = batch(chosen, random);
        Via via = Jobs.via(random);
        List<Reply> results = send(via, batch, random);
        if (random.nextInt(4) == 0 || (!new Reply.Batch(results).succeeded() && random.nextBoolean())) {
            results = send(Via.CLIENT, batch, random);
        }
        int place = random.nextInt(results.size());
        lookUp(chosen.get(place), batch.item(place).events().getFirst().id(), results.get(place), random);
    }

    private Request.Batch batch(List<Account> accounts, SplittableRandom random) {
        List<StreamAppend> appends = new ArrayList<>();
        Map<Account, String> lastIds = new HashMap<>();
        for (Account account : accounts) {
            Instant occurred = random.nextBoolean()
                    ? Instant.ofEpochSecond(random.nextInt(), random.nextInt(1000))
                    : null;
            List<Event> events = jobs.events(random).stream().map(event -> event.withOccurredAt(occurred)).toList();
            appends.add(new StreamAppend(account.stream.name(),
                    random.nextInt(10) == 0 ? account.version() : Request.Append.ANY_VERSION, events));
            String earlier = lastIds.put(account, events.getLast().id());
            if (earlier != null) {
                caller.recorder.add(new Line.Follows(account.stream, earlier, events.getFirst().id()));
            }
        }
        return new Request.Batch(accounts.getFirst().key, accounts.getFirst().stream.tenant(), appends);
    }

    /** Each result is recorded as that of an append. */
    private List<Reply> send(Via via, Request.Batch batch, SplittableRandom random) throws InterruptedException {
        Caller.Answer answer = caller.ask(via, caller.anyNode(random), batch);
        List<Reply> results = answer.reply() instanceof Reply.Batch each
                ? each.results()
                : Collections.nCopies(batch.appends().size(), answer.reply());
        boolean tooEarly = answer.call().failedWith(ErrorCode.BAD_REQUEST)
                && String.valueOf(answer.call().message()).contains("needs level 4");
        for (int i = 0; i < results.size() && !tooEarly; i++) {
            caller.record(batch.item(i),
                    caller.answer(answer.call().start(), via, answer.call().node(), results.get(i)));
        }
        return results;
    }

    private void lookUp(Account account, String id, Reply result, SplittableRandom random) throws InterruptedException {
        String token = result instanceof Reply.Appended done && random.nextBoolean() ? done.token() : null;
        Caller.Answer answer = caller.ask(Jobs.via(random), caller.anyNode(random),
                Request.Read.byId(account.key, account.stream.tenant(), account.stream.name(), id, token));
        if (answer.reply() instanceof Reply.Page page) {
            caller.recorder.add(new Line.Lookup(answer.call(), account.stream, id, result instanceof Reply.Appended,
                    page.events().isEmpty() ? null : Seen.of(page.events().getFirst(), account.stream)));
        }
    }
}
