package dev.hawser.stores;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;

/** An error or a listing: the name of its XML's root, the texts below that, and those of each listed object. */
record S3Reply(String root, Map<String, String> fields, List<Map<String, String>> contents) {
    static final S3Reply NONE = new S3Reply("", Map.of(), List.of());
    /** A page has 1,000 keys of at most 1,024 bytes. */
    private static final int MAX_BYTES = 4 << 20;

    /** Empty if there is none. */
    String field(String name) {
        return fields.getOrDefault(name, "");
    }

    static S3Reply read(InputStream in) throws IOException {
        XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
        factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
        factory.setProperty(XMLInputFactory.IS_SUPPORTING_EXTERNAL_ENTITIES, false);
        try {
            return read(factory.createXMLStreamReader(new ByteArrayInputStream(in.readNBytes(MAX_BYTES)), "UTF-8"));
        } catch (XMLStreamException e) {
            throw new IOException("its reply is not XML, or is cut short", e);
        }
    }

    private static S3Reply read(XMLStreamReader xml) throws XMLStreamException {
        xml.nextTag();
        S3Reply reply = new S3Reply(xml.getLocalName(), new HashMap<>(), new ArrayList<>());
        while (xml.nextTag() == XMLStreamConstants.START_ELEMENT) {
            if (List.of("Contents", "Version", "DeleteMarker").contains(xml.getLocalName())) {
                reply.contents.add(new HashMap<>());
                while (xml.nextTag() == XMLStreamConstants.START_ELEMENT) {
                    reply.contents.getLast().put(xml.getLocalName(), text(xml));
                }
            } else {
                reply.fields.put(xml.getLocalName(), text(xml));
            }
        }
        return reply;
    }

    /** Moves to the end of the element, whatever it holds. */
    private static String text(XMLStreamReader xml) throws XMLStreamException {
        StringBuilder text = new StringBuilder();
        for (int depth = 1; depth > 0;) {
            switch (xml.next()) {
                case XMLStreamConstants.START_ELEMENT -> depth++;
                case XMLStreamConstants.END_ELEMENT -> depth--;
                case XMLStreamConstants.CHARACTERS, XMLStreamConstants.CDATA -> text.append(xml.getText());
                default -> {
                    // A comment.
                }
            }
        }
        return text.toString();
    }
}
