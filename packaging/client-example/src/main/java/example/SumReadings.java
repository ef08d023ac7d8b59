package example;

import io.postrider.client.PostriderClient;
import io.postrider.protocol.client.Selector;
import java.nio.file.Path;

/** Sums two readings in a mailbox of the cluster whose operator file is the argument. */
public final class SumReadings {
    private static final String SOURCE = """
            {
              createBriefcase: () => ({ sum: 0 }),
              onMessage(message, ctx) { ctx.briefcase.sum += message.body; },
            }""";

    public static void main(String[] arguments) {
        try (PostriderClient client = PostriderClient.connect(Path.of(arguments[0]))) {
            client.createMailbox("readings").join();
            client.attachGroup(Selector.of("readings"), PostriderClient.defineGroup("sum", SOURCE)).join();
            client.sendMessage("readings", 40).join();
            client.sendMessage("readings", 2).join();
            client.waitUntilHandled(Selector.of("readings")).join();
            System.out.println(client.getBriefcase("readings", "sum").join().decode());
        }
    }
}
