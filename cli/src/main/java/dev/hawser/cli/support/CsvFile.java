package dev.hawser.cli.support;

import dev.hawser.client.text.NotText;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PushbackInputStream;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/**
 * Reads a kind of CSV file, as people and spreadsheets save it: columns in any order and case, separated by commas,
 * semicolons or tabs, with a title, comments, empty rows and columns of remarks. Errors name the line and the cause.
 *
 * @param kind what messages call the file
 * @param commentsBelow whether a line that begins with {@code #} is a comment below the header too. If not it is a row,
 *     as a name or a spreadsheet's error may begin so.
 * @param refusal makes the exception for a message
 */
public record CsvFile(String kind, List<String> required, List<String> optional, boolean commentsBelow,
        Function<String, CliException> refusal) {
    private static final String SEPARATORS = ",;\t";
    /**
     * Programs write whole numbers as 2.0 or 1e+05. But 2.000 could be thousands, and from 1E+11 a spreadsheet has
     * dropped digits.
     */
    private static final Pattern NUMBER = Pattern
            .compile("\\+?[0-9]{1,19}([.,]00?)?|[0-9](\\.[0-9]{1,10})?[eE]\\+?(0?[0-9]|10)");

    private record Header(List<String> names, CSVFormat format, long line) {}

    /** One row that is not empty. Its methods throw {@link IllegalArgumentException} with the cause, as its user may. */
    public record Row(long line, List<String> header, List<String> fields) {
        /** Empty if the file has no such column. */
        public String text(String column) {
            int at = header.indexOf(column);
            return at >= 0 && at < fields.size() ? fields.get(at) : "";
        }

        public long number(String column, long least, long most) {
            String text = text(column);
            long value;
            try {
                value = NUMBER.matcher(text).matches() ? new BigDecimal(text.replace(',', '.')).longValueExact() : -1;
            } catch (ArithmeticException notWhole) {
                value = -1;
            }
            if (value < least || value > most) {
                throw new IllegalArgumentException(column + " must be a whole number from " + least + " to " + most
                        + ", not \"" + text + "\"");
            }
            return value;
        }
    }

    /** Refuses the row that is being read unless the condition holds. */
    public static void require(boolean condition, String problem) {
        if (!condition) {
            throw new IllegalArgumentException(problem);
        }
    }

    public void read(Path file, Consumer<Row> each) throws IOException {
        String cannot = "cannot read the " + kind + " " + file + ": it is ";
        if (Files.isDirectory(file) || !Files.isReadable(file)) {
            throw refusal.apply(cannot + (Files.isDirectory(file) ? "a folder" : "not a readable file"));
        }
        try (PushbackInputStream bytes = new PushbackInputStream(Files.newInputStream(file), NotText.START_BYTES)) {
            byte[] start = bytes.readNBytes(NotText.START_BYTES);
            bytes.unread(start);
            try {
                if (NotText.isWide(start)) {
                    throw new CharacterCodingException();
                }
                BufferedReader text = new BufferedReader(
                        new InputStreamReader(bytes, StandardCharsets.UTF_8.newDecoder()));
                readRows(file, text, header(file, text), each);
            } catch (CharacterCodingException e) {
                throw refusal.apply(cannot + NotText.cause(start));
            }
        }
    }

    /** The header also shows the separator. A line of one cell above it is a title. */
    private Header header(Path file, BufferedReader text) throws IOException {
        long number = 0;
        String wanted = "a header with the columns " + String.join(", ", required)
                + (optional.isEmpty() ? "" : ", and optionally " + String.join(", ", optional));
        for (String read = text.readLine(); read != null; read = text.readLine()) {
            number++;
            String line = read.replace("\uFEFF", "");
            boolean title = true;
            for (int i = 0; i < SEPARATORS.length() && !line.startsWith("#"); i++) {
                CSVFormat format = CSVFormat.DEFAULT.builder().setDelimiter(SEPARATORS.charAt(i))
                        .setIgnoreSurroundingSpaces(true).get();
                List<String> names = lowerCase(cells(line, format));
                if (names.containsAll(required)) {
                    atLine(file, number, () -> checkColumns(names));
                    return new Header(names, commentsBelow ? format.builder().setCommentMarker('#').get() : format,
                            number);
                }
                title &= names.stream().filter(name -> !name.isEmpty()).count() <= 1;
            }
            if (!title) {
                throw refusal.apply(file + ", line " + number + ": the first row must be " + wanted);
            }
        }
        throw refusal.apply(file + " needs " + wanted + ", separated by commas, semicolons or tabs");
    }

    /** None if the line's quotation marks do not fit this separator. */
    private static List<String> cells(String line, CSVFormat format) throws IOException {
        try (CSVParser parser = CSVParser.parse(line, format)) {
            return parser.stream().flatMap(CSVRecord::stream).map(CsvFile::tidy).toList();
        } catch (UncheckedIOException e) {
            return List.of();
        }
    }

    private void checkColumns(List<String> names) {
        for (String name : names) {
            // Other columns are the owner's remarks, unless one looks like a column that is missing.
            for (String column : optional) {
                require(names.contains(column) || !name.contains(column.substring(0, 4)),
                        "unknown column \"" + name + "\"; did you mean " + column + "?");
            }
            require(!(required.contains(name) || optional.contains(name)) || Collections.frequency(names, name) == 1,
                    "the column " + name + " is there twice");
        }
    }

    private void readRows(Path file, BufferedReader text, Header header, Consumer<Row> each) throws IOException {
        List<String> names = header.names;
        int least = 1 + required.stream().mapToInt(names::indexOf).max().orElseThrow();
        int named = names.size() - (int) names.reversed().stream().takeWhile(String::isEmpty).count();
        CSVParser parser = CSVParser.parse(text, header.format);
        try {
            for (CSVRecord cells : parser) {
                Row row = new Row(header.line + parser.getCurrentLineNumber(), names,
                        cells.stream().map(CsvFile::tidy).toList());
                if (!row.fields.stream().allMatch(String::isEmpty)) {
                    atLine(file, row.line, () -> {
                        checkShape(row, least, named);
                        each.accept(row);
                    });
                }
            }
        } catch (UncheckedIOException e) {
            if (e.getCause() instanceof CSVException problem) {
                throw refusal.apply(file + ", line " + (header.line + firstLine(problem, parser))
                        + ": this is not valid CSV: a quotation mark is not closed, or text follows the closing one");
            }
            throw Objects.requireNonNull(e.getCause());
        }
    }

    /** An open quotation mark runs to the end of the file, and only the message says where it began. */
    private static long firstLine(CSVException problem, CSVParser parser) {
        var line = Pattern.compile("line:? ([0-9][0-9\\p{Punct}\\h]*)").matcher(String.valueOf(problem.getMessage()));
        return line.find() ? Long.parseLong(line.group(1).replaceAll("[^0-9]", "")) : parser.getCurrentLineNumber();
    }

    private void checkShape(Row row, int least, int named) {
        if (row.fields.size() < least) {
            throw new IllegalArgumentException("expected " + least + " fields, and found " + row.fields.size());
        }
        row.fields.stream().skip(named).filter(field -> !field.isEmpty())
                .forEach(field -> require(false, "\"" + field + "\" is under no column of the header"));
        require(!required.stream().allMatch(column -> row.text(column).equalsIgnoreCase(column)),
                "the header is here a second time");
    }

    private void atLine(Path file, long line, Runnable check) {
        try {
            check.run();
        } catch (IllegalArgumentException e) {
            throw refusal.apply(file + ", line " + line + ": " + e.getMessage());
        }
    }

    /** Two spellings of one name must not count as two: a majority of a shard could be placed in one zone. */
    private static String tidy(String field) {
        return Normalizer.normalize(field, Normalizer.Form.NFC).replace("\uFEFF", "").replace('\u00a0', ' ').strip();
    }

    private static List<String> lowerCase(List<String> names) {
        return names.stream().map(name -> name.toLowerCase(Locale.ROOT)).toList();
    }
}
