package io.postrider.transport;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.util.stream.Stream;

/** Adds a name whose second address is that of the test endpoints. */
public final class TestResolverProvider extends InetAddressResolverProvider {
    static final String HOST = "two-addresses.test";

    @Override
    public InetAddressResolver get(Configuration configuration) {
        return new InetAddressResolver() {
            @Override
            public Stream<InetAddress> lookupByName(String host, LookupPolicy policy) throws UnknownHostException {
                return host.equals(HOST)
                        ? Stream.of("127.0.0.2", "127.0.0.1").map(InetAddress::ofLiteral)
                        : configuration.builtinResolver().lookupByName(host, policy);
            }

            @Override
            public String lookupByAddress(byte[] address) throws UnknownHostException {
                return configuration.builtinResolver().lookupByAddress(address);
            }
        };
    }

    @Override
    public String name() {
        return HOST;
    }
}
