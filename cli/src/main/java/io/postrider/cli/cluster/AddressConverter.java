package io.postrider.cli.cluster;

import io.postrider.transport.Addresses;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Makes a malformed {@code HOST[:PORT]} a usage error. */
final class AddressConverter implements ITypeConverter<String> {
    @Override
    public String convert(String text) {
        try {
            if (Addresses.parseAddress(text.strip(), Addresses.DEFAULT_PORT)
                    .getHostString()
                    .matches(".*[/@;\\s].*")) {
                throw new IllegalArgumentException("address '" + text
                        + "' is not one HOST or HOST:PORT; omit the URL scheme and separate addresses with commas");
            }
            return text.strip();
        } catch (IllegalArgumentException exception) {
            throw new TypeConversionException(exception.getMessage());
        }
    }
}
