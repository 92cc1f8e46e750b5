package dev.hawser.node.http;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.TooLongHttpHeaderException;

/** Netty bounds headers by their bytes only, and makes about a hundred bytes of objects from a header of two. */
record FewHeaders(DefaultHttpHeadersFactory usual) implements HttpHeadersFactory {
    @Override
    public HttpHeaders newHeaders() {
        return new DefaultHttpHeaders(usual.getNameValidator(), usual.getValueValidator()) {
            @Override
            public HttpHeaders add(CharSequence name, Object value) {
                if (size() >= HttpLimits.HEADERS) {
                    throw new TooLongHttpHeaderException();
                }
                return super.add(name, value);
            }
        };
    }

    @Override
    public HttpHeaders newEmptyHeaders() {
        return usual.newEmptyHeaders();
    }
}
