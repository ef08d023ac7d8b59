package io.postrider.cli.agent;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.eclipse.paho.client.mqttv3.MqttAsyncClient;
import org.eclipse.paho.client.mqttv3.MqttConnectOptions;
import org.eclipse.paho.client.mqttv3.MqttException;
import org.eclipse.paho.client.mqttv3.persist.MqttDefaultFilePersistence;

/**
 * A process that publishes numbers at QoS 2 with a persistent session, and prints each once Paho has stored it. Its arguments are
 * the port and the first number. It exits when the file {@code stop} exists and all publications are complete.
 */
final class PahoDevice {
    private static final int WINDOW_SIZE = 20;

    private PahoDevice() {}

    static void main(String[] arguments) throws Exception {
        MqttAsyncClient client =
                new MqttAsyncClient("tcp://127.0.0.1:" + arguments[0], "paho3", new MqttDefaultFilePersistence("paho"));
        MqttConnectOptions options = new MqttConnectOptions();
        options.setCleanSession(false);
        options.setMqttVersion(MqttConnectOptions.MQTT_VERSION_3_1_1);
        options.setMaxInflight(1000);
        int number = Integer.parseInt(arguments[1]);
        while (true) {
            try {
                if (!client.isConnected()) {
                    client.connect(options).waitForCompletion();
                } else if (Files.exists(Path.of("stop"))) {
                    if (client.getPendingDeliveryTokens().length == 0) {
                        System.exit(0);
                    }
                } else if (client.getPendingDeliveryTokens().length < WINDOW_SIZE) {
                    client.publish("lab/rig", Integer.toString(number++).getBytes(StandardCharsets.UTF_8), 2, false);
                    System.out.println(number - 1);
                }
                Thread.sleep(2);
            } catch (MqttException _) {
                Thread.sleep(50);
            }
        }
    }
}
