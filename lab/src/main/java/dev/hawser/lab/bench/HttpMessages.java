package dev.hawser.lab.bench;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import dev.hawser.cli.support.Json;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringEncoder;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Locale;

/** Appends and reads in their HTTP form. The names in them are the benchmark's own, which need no escaping. */
final class HttpMessages {
    private HttpMessages() {}

    static FullHttpRequest encode(Request request, String host, ByteBufAllocator allocator) {
        FullHttpRequest message = switch (request) {
            case Request.Append append -> post(append, allocator);
            case Request.Read read -> get(read);
            default -> throw new IllegalArgumentException("only appends and reads are sent over HTTP");
        };
        message.headers().set(HttpHeaderNames.HOST, host).set(HttpHeaderNames.AUTHORIZATION, "Bearer " + request.key());
        return message;
    }

    static Reply decode(Request request, FullHttpResponse response) throws IOException {
        JsonNode body = Json.MAPPER.readTree((InputStream) new ByteBufInputStream(response.content()));
        if (response.status().codeClass() != HttpStatusClass.SUCCESS) {
            return new Reply.Failure(ErrorCode.valueOf(body.required("code").asText().toUpperCase(Locale.ROOT)),
                    body.path("detail").asText(), 0, body.path("current_version").asLong());
        }
        if (!(request instanceof Request.Read read)) {
            return new Reply.Appended(body.required("version").asLong(), body.required("token").asText(),
                    body.required("written").asInt());
        }
        List<StoredEvent> events = new ArrayList<>();
        for (JsonNode event : body.required("events")) {
            events.add(new StoredEvent(read.tenant(), read.stream(), event.required("version").asLong(), 0, 0,
                    Event.binary(event.required("id").asText(), event.required("type").asText(),
                            Base64.getDecoder().decode(event.required("data_base64").asText()))));
        }
        return new Reply.Page(events, body.required("next").asLong(), body.required("head").asLong(),
                body.required("token").asText(), body.required("served_by").asInt());
    }

    private static FullHttpRequest post(Request.Append append, ByteBufAllocator allocator) {
        ByteBuf body = allocator.directBuffer(4096);
        try (JsonGenerator json = Json.MAPPER.createGenerator((OutputStream) new ByteBufOutputStream(body))) {
            json.writeStartObject();
            if (append.expectedVersion() != Request.Append.ANY_VERSION) {
                json.writeNumberField("expected_version", append.expectedVersion());
            }
            json.writeArrayFieldStart("events");
            for (Event event : append.events()) {
                json.writeStartObject();
                json.writeStringField("id", event.id());
                json.writeStringField("type", event.type());
                byte[] base64 = Base64.getEncoder().encode(event.data());
                json.writeFieldName("data_base64");
                json.writeRawUTF8String(base64, 0, base64.length);
                json.writeEndObject();
            }
            json.writeEndArray();
            json.writeEndObject();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        FullHttpRequest post = new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST,
                path(append.tenant(), append.stream()), body);
        post.headers().set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON)
                .setInt(HttpHeaderNames.CONTENT_LENGTH, body.readableBytes());
        return post;
    }

    private static FullHttpRequest get(Request.Read read) {
        QueryStringEncoder uri = new QueryStringEncoder(path(read.tenant(), read.stream()));
        uri.addParam("limit", Integer.toString(read.limit()));
        if (read.from() > 0) {
            uri.addParam("from", Long.toString(read.from()));
        }
        if (read.backward()) {
            uri.addParam("direction", "backward");
        }
        if (read.token() != null) {
            uri.addParam("token", read.token());
        }
        return new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, uri.toString(), Unpooled.EMPTY_BUFFER);
    }

    private static String path(String tenant, String stream) {
        return "/v1/tenants/" + tenant + "/streams/" + stream + "/events";
    }
}
