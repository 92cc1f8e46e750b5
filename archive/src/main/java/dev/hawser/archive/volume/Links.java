package dev.hawser.archive.volume;

import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import java.util.Arrays;

/** What a volume's chain says of each entry, while its bodies are checked. It is one array, which is used again. */
public final class Links {
    private static final int TERM = 0;
    private static final int PAGE = 1;
    private static final int OWNER = 2;
    private static final int PREVIOUS = 4;
    private static final int BODY_DIGEST = 8;
    private static final int WORDS = 12;

    /** The part of a {@link ChainPage.Link} that is kept. */
    public record Expected(long term, int page, Id128 owner, Hash previous, Hash bodyDigest) {}

    private long[] words = new long[WORDS];
    private int size;

    public void clear() {
        size = 0;
    }

    public int size() {
        return size;
    }

    public boolean isEmpty() {
        return size == 0;
    }

    public void add(ChainPage.Link link) {
        int at = WORDS * size++;
        words = at == words.length ? Arrays.copyOf(words, 2 * at) : words;
        words[at + TERM] = link.header().term();
        words[at + PAGE] = link.page();
        words[at + OWNER] = link.owner().high();
        words[at + OWNER + 1] = link.owner().low();
        link.header().previous().copyTo(words, at + PREVIOUS);
        link.header().bodyDigest().copyTo(words, at + BODY_DIGEST);
    }

    public Expected get(int place) {
        int at = WORDS * place;
        return new Expected(words[at + TERM], (int) words[at + PAGE],
                new Id128(words[at + OWNER], words[at + OWNER + 1]),
                Hash.at(words, at + PREVIOUS), Hash.at(words, at + BODY_DIGEST));
    }
}
