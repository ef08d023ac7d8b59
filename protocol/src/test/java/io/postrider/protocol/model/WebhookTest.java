package io.postrider.protocol.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WebhookTest {
    @ParameterizedTest
    @CsvSource({
        "HTTPS://Pager.example/secret?key=secret, https://pager.example",
        "http://[::1]:8080/secret, http://[::1]:8080"
    })
    void showsOnlyTheOriginOfAValidUrl(String url, String expectedOrigin) {
        Webhook webhook = Webhook.of(url, Map.of("Authorization", "Bearer secret"));
        assertThat(webhook.findProblem()).isNull();
        assertThat(webhook.getOrigin()).isEqualTo(expectedOrigin);
        assertThat(webhook.toString()).doesNotContain("secret");
    }

    @ParameterizedTest
    @CsvSource({
        "pager.example/secret, must start with http",
        "file:///secret, must start with http",
        "http:/secret, must start with http",
        "http://pager.example:70000/secret, port",
        "http://user:secret@pager.example, Authorization",
        "http://pager.example/a secret, index 22"
    })
    void refusesAnInvalidUrlWithoutShowingIt(String url, String expectedText) {
        assertThat(Webhook.of(url, Map.of()).findProblem())
                .contains(expectedText)
                .doesNotContain("secret");
    }

    @Test
    void refusesHeadersThatCannotBeSent() {
        Map.of(
                        Map.of("Authorization: Bearer secret", ""), "header name",
                        Map.of("Authorization", "secret\r\nX: y"), "line break",
                        Map.of("Content-Length", "0"), "set by the node",
                        Map.of("Authorization", "secret".repeat(2000)), "the limit is 8192")
                .forEach((headers, expectedText) -> assertThat(
                                Webhook.of("https://pager.example", headers).findProblem())
                        .contains(expectedText)
                        .doesNotContain("secret"));
    }
}
