package dev.hawser.consensus;

import dev.hawser.protocol.quorum.Roster;
import dev.hawser.protocol.quorum.Standing;
import dev.hawser.protocol.quorum.Voice;
import dev.hawser.protocol.quorum.Vouch;

/** Which incarnation a replica is, and how far it can answer for its past. See {@link Standing}. */
final class Seat {
    private final Replica replica;
    private final Host host;
    private final Chain chain;
    private Voice voice;
    private boolean clearingBlank;

    Seat(Replica replica, long nonce) {
        this.replica = replica;
        host = replica.host;
        chain = replica.chain;
        voice = newcomer(nonce);
    }

    Voice voice() {
        return voice;
    }

    private Voice newcomer(long nonce) {
        return new Voice(nonce, replica.promise().blank() ? Standing.BLANK : Standing.UNSURE);
    }

    /** The voice for an ack. */
    Voice offered() {
        // An empty replica takes no seat in a generation that is over. It may have been one of that generation's
        // members, and deleted the very entries that ended it.
        boolean seatless = voice.standing() == Standing.BLANK
                && chain.roster().generation() < host.membership().settledGeneration(replica.shard);
        return seatless ? Voice.SEATLESS : voice;
    }

    /** The newest roster has changed, and {@code before} is what it followed. */
    void rosterChanged(Roster before) {
        if (before.seats(host.self(), voice.nonce()) && !chain.roster().seats(host.self(), voice.nonce())) {
            if (chain.roster().member(host.self()) != null && voice.standing() == Standing.SURE) {
                replica.observer.displaced();
            }
            // Another incarnation may have promised things in this one's name.
            startOver();
        }
    }

    void startOver() {
        speakAs(newcomer(host.random()));
    }

    /** Becomes sure once it holds a committed entry that admits it, and the directory that this entry names. */
    void review() {
        if (voice.standing() == Standing.SURE || clearingBlank) {
            return;
        }
        Chain.Reign admitting = chain.committedReign();
        if (admitting.control() != null && admitting.roster().seats(host.self(), voice.nonce())
                && chain.synced().index() >= admitting.index()
                && host.membership().version() >= admitting.control().directoryVersion()) {
            if (replica.promise().blank()) {
                // Once sure it may be made a voter, and one that restarted as blank could leave its set no quorum.
                clearingBlank = true;
                replica.save(replica.promise().withBlank(false));
                host.afterSync(() -> {
                    clearingBlank = false;
                    replica.synced();
                });
            } else {
                speakAs(new Voice(voice.nonce(), Standing.SURE));
            }
        }
    }

    boolean vouch(Vouch vouch) {
        if (vouch.acceptLoss() && voice.standing() == Standing.BLANK) {
            replica.save(replica.promise().withBlank(false));
            speakAs(new Voice(voice.nonce(), Standing.UNSURE));
            return true;
        }
        if (!vouch.acceptLoss() && (voice.standing() == Standing.UNSURE || voice.standing() == Standing.VOUCHED)) {
            // A nonce that has lost its seat is never taken up again.
            speakAs(new Voice(voice.nonce() == vouch.boot() ? vouch.boot() : vouch.nonce(), Standing.VOUCHED));
            return true;
        }
        return false;
    }

    private void speakAs(Voice changed) {
        voice = changed;
        replica.voiceChanged();
    }
}
