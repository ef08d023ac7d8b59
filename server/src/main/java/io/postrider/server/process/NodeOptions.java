package io.postrider.server.process;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.util.List;
import java.util.Map;

/**
 * What a launcher tells a node process. It holds no secret, because it is passed on the command line.
 *
 * @param seeds replaces the seeds of the cluster file
 * @param routes replaces the routes of the cluster file
 * @param logFile the file to which the launcher appends the process's output, or empty
 */
public record NodeOptions(
        String clusterFile,
        String dataDirectory,
        List<String> seeds,
        Map<String, String> routes,
        String bindAddress,
        String advertisedAddress,
        String region,
        String site,
        String machine,
        String logFile) {
    /** ASCII passes through the command line in any locale. */
    private static final ObjectMapper MAPPER =
            JsonMapper.builder().enable(JsonWriteFeature.ESCAPE_NON_ASCII).build();

    static NodeOptions parseArgument(String argument) throws JsonProcessingException {
        return MAPPER.readValue(argument, NodeOptions.class);
    }

    String formatArgument() throws JsonProcessingException {
        return MAPPER.writeValueAsString(this);
    }
}
