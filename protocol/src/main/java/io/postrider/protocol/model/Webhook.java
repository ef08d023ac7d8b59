package io.postrider.protocol.model;

import java.net.URI;
import java.net.URISyntaxException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Where a sink posts its messages. The headers and the URL's path may hold secrets, so only the origin is ever shown. */
public record Webhook(String url, List<Header> headers) {
    public static final int MAX_BYTES = 8192;

    private static final int BYTES_PER_HEADER = 64;
    private static final Pattern HEADER_NAME = Pattern.compile("[!#$%&'*+.^_`|~0-9A-Za-z-]+");
    private static final Pattern HEADER_VALUE = Pattern.compile("[\\t\\x20-\\x7e]*");
    private static final Set<String> RESERVED_HEADER_NAMES = Set.of(
            "connection",
            "content-length",
            "content-type",
            "expect",
            "host",
            "idempotency-key",
            "transfer-encoding",
            "upgrade");

    public record Header(String name, String value) {}

    public static Webhook of(String url, Map<String, String> headers) {
        return new Webhook(
                url,
                headers.entrySet().stream()
                        .map(entry -> new Header(entry.getKey(), entry.getValue()))
                        .toList());
    }

    /** Returns the scheme, host and port of a valid webhook. */
    public String getOrigin() {
        URI uri = URI.create(url);
        return (uri.getScheme() + "://" + uri.getRawAuthority()).toLowerCase(Locale.ROOT);
    }

    public long getByteCount() {
        long byteCount = url.length();
        for (Header header : headers) {
            byteCount += BYTES_PER_HEADER + header.name.length() + header.value.length();
        }
        return byteCount;
    }

    /** Returns why the webhook is invalid, or null. */
    public @Nullable String findProblem() {
        if (getByteCount() > MAX_BYTES) {
            return "url and headers have " + getByteCount() + " bytes; the limit is " + MAX_BYTES;
        }
        for (Header header : headers) {
            if (!HEADER_NAME.matcher(header.name).matches()) {
                return "a header name is empty, or has a space, a colon or another character that HTTP forbids";
            } else if (RESERVED_HEADER_NAMES.contains(header.name.toLowerCase(Locale.ROOT))) {
                return "header '" + header.name + "' is set by the node";
            } else if (!HEADER_VALUE.matcher(header.value).matches()) {
                return "the value of header '" + header.name + "' has a line break or is not ASCII text";
            }
        }
        return findUrlProblem();
    }

    private @Nullable String findUrlProblem() {
        try {
            URI uri = new URI(url).parseServerAuthority();
            if (!("http".equalsIgnoreCase(uri.getScheme()) || "https".equalsIgnoreCase(uri.getScheme()))
                    || uri.getHost() == null) {
                return "url must start with http:// or https:// and a host";
            } else if (uri.getPort() == 0 || uri.getPort() > 65_535) {
                return "the port of url is " + uri.getPort() + "; it must be from 1 to 65535";
            }
            return uri.getRawUserInfo() == null ? null : "url has credentials; pass an Authorization header instead";
        } catch (URISyntaxException exception) {
            return "url is invalid at index " + exception.getIndex() + ": " + exception.getReason();
        }
    }

    @Override
    public String toString() {
        return "Webhook[" + (findUrlProblem() == null ? getOrigin() : "invalid") + "]";
    }
}
