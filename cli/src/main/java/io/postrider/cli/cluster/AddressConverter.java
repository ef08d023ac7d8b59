package io.postrider.cli.cluster;

import io.postrider.transport.Addresses;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Makes a malformed {@code HOST[:PORT]} a usage error. */
final class AddressConverter implements ITypeConverter<String> {
    @Override
    public String convert(String text) {
        try {
            Addresses.parseAddress(text.strip(), Addresses.DEFAULT_PORT);
            return text.strip();
        } catch (IllegalArgumentException exception) {
            throw new TypeConversionException(exception.getMessage());
        }
    }
}
