package dev.hawser.lab.bench;

import dev.hawser.cli.support.CliException;

/** One of the load machines of a run, counted from 1. Each stream belongs to exactly one. */
record Part(int number, int count) {
    static Part parse(String text) {
        if (text.matches("[0-9]{1,4}/[0-9]{1,4}")) {
            int slash = text.indexOf('/');
            Part part = new Part(Integer.parseInt(text.substring(0, slash)),
                    Integer.parseInt(text.substring(slash + 1)));
            if (part.number >= 1 && part.number <= part.count) {
                return part;
            }
        }
        throw CliException.usage("--part takes I/N with I from 1 to N, such as 2/8, not " + text);
    }

    boolean owns(int stream) {
        return stream % count == number - 1;
    }
}
