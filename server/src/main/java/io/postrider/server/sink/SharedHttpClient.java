package io.postrider.server.sink;

import java.net.Socket;
import java.security.NoSuchAlgorithmException;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.apache.hc.client5.http.DnsResolver;
import org.apache.hc.client5.http.SchemePortResolver;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.config.RequestConfig;
import org.apache.hc.client5.http.config.TlsConfig;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.DefaultHttpClientConnectionOperator;
import org.apache.hc.client5.http.impl.io.ManagedHttpClientConnectionFactory;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.client5.http.io.HttpClientConnectionOperator;
import org.apache.hc.client5.http.ssl.DefaultClientTlsStrategy;
import org.apache.hc.client5.http.ssl.TlsSocketStrategy;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.config.Http1Config;
import org.apache.hc.core5.http.impl.io.DefaultClassicHttpResponseFactory;
import org.apache.hc.core5.http.impl.io.DefaultHttpResponseParser;
import org.apache.hc.core5.util.TimeValue;
import org.apache.hc.core5.util.Timeout;

/**
 * The connections of all sinks, which a node without sinks never loads. It follows no redirect, which would pass the headers to another
 * server. The JDK's client would try only one address, and fail some answers with status 204.
 */
final class SharedHttpClient {
    /** The last status that the current thread has read. The library throws for a header that it rejects, and then hides the status. */
    static final ThreadLocal<Integer> LAST_STATUS = ThreadLocal.withInitial(() -> 0);

    private static final Http1Config LIMITS = Http1Config.custom()
            .setMaxLineLength(16 << 10)
            .setMaxHeaderCount(128)
            // Before the status line, invalid lines count as empty.
            .setMaxEmptyLineCount(2)
            .build();

    static final CloseableHttpClient CLIENT = HttpClients.custom()
            .useSystemProperties()
            .setConnectionManager(new PoolBuilder()
                    .useSystemProperties()
                    // SinkDriver limits the requests.
                    .setMaxConnTotal(Integer.MAX_VALUE)
                    .setMaxConnPerRoute(Integer.MAX_VALUE)
                    .setTlsSocketStrategy((socket, host, port, attachment, context) ->
                            createTlsStrategy().upgrade(socket, host, port, attachment, context))
                    .setConnectionFactory(ManagedHttpClientConnectionFactory.builder()
                            .http1Config(LIMITS)
                            .responseParserFactory(
                                    _ -> new DefaultHttpResponseParser(LIMITS, null, new StatusRecorder()))
                            .build())
                    .setDefaultConnectionConfig(ConnectionConfig.custom()
                            // For each address, so that an attempt gets past those that are silent.
                            .setConnectTimeout(Timeout.ofSeconds(3))
                            .setSocketTimeout(Timeout.DISABLED)
                            .setValidateAfterInactivity(TimeValue.ofMilliseconds(500))
                            .build())
                    .setDefaultTlsConfig(TlsConfig.custom()
                            .setHandshakeTimeout(Timeout.of(HttpWebhookClient.DEFAULT_TIMEOUT))
                            .build())
                    .build())
            .setDefaultRequestConfig(RequestConfig.custom()
                    .setAuthenticationEnabled(false)
                    .setProtocolUpgradeEnabled(false)
                    .build())
            .evictIdleConnections(TimeValue.ofSeconds(30))
            .disableRedirectHandling()
            .disableAutomaticRetries()
            .disableContentCompression()
            .disableCookieManagement()
            .disableAuthCaching()
            .disableConnectionState()
            .build();

    private SharedHttpClient() {}

    /** A store that cannot be loaded is the error of each HTTPS sink. In the initializer of this class it would halt the node. */
    private static TlsSocketStrategy createTlsStrategy() throws SSLException {
        try {
            // Otherwise the library falls back to other stores.
            var _ = SSLContext.getDefault();
            return DefaultClientTlsStrategy.createSystemDefault();
        } catch (NoSuchAlgorithmException exception) {
            throw new SSLException(
                    "the node cannot load the stores that javax.net.ssl.trustStore and keyStore name: "
                            + exception.getCause(),
                    exception);
        }
    }

    private static final class StatusRecorder extends DefaultClassicHttpResponseFactory {
        @Override
        public ClassicHttpResponse newHttpResponse(int status, String reason) {
            LAST_STATUS.set(status);
            return super.newHttpResponse(status, reason);
        }
    }

    private static final class PoolBuilder extends PoolingHttpClientConnectionManagerBuilder {
        @Override
        protected HttpClientConnectionOperator createConnectionOperator(
                SchemePortResolver ports, DnsResolver resolver, TlsSocketStrategy tls) {
            return new DefaultHttpClientConnectionOperator(
                    _ -> new LingeringSocket(),
                    ports,
                    resolver,
                    scheme -> scheme.equalsIgnoreCase("https") ? tls : null);
        }
    }

    /** The library resets each connection that it discards, so a server that answers before it reads would lose the post. */
    private static final class LingeringSocket extends Socket {
        @Override
        public void setSoLinger(boolean isEnabled, int lingerSeconds) {}
    }
}
