package io.postrider.script;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** A random handler must see the same values with and without its projection. */
class ProjectionFuzzTest {
    /** More than the uses after which the binding compiles the reader of an object's shape. */
    private static final int WARM_UP_COUNT = 34;

    private static final List<String> KEYS = List.of("a", "b", "body", "length", "a$", "aé", "at");
    private static final List<String> NAMES = List.of("message", "m", "body", "m$", "mé", "sender");

    /** PARAMETER is the first parameter's name, and BODY and SENDER stand for the expressions that follow. */
    private static final List<Head> HEADS = List.of(
            new Head("onMessage(PARAMETER, ctx) {", "PARAMETER.body", "PARAMETER.sender"),
            new Head("onMessage: (PARAMETER, ctx) => {", "PARAMETER.body", "PARAMETER['sender']"),
            new Head("onMessage: function handle(PARAMETER , ctx) {", "PARAMETER\n.body", "PARAMETER?.sender"),
            new Head("onMessage(PARAMETER, ctx) { const alias = PARAMETER.body;", "alias", "PARAMETER.sender"),
            new Head("onMessage(PARAMETER, ctx) { let alias = PARAMETER.body;", "alias", "PARAMETER.sender"),
            new Head("onMessage(m, ctx) { const { sender, body } = m;", "body", "sender"),
            new Head("onMessage(m, ctx) { const { sender } = m;", "m.body", "sender"),
            new Head("onMessage({ body, sender }, ctx) {", "body", "sender"),
            new Head("onMessage({ body }, ctx) { const alias = body;", "alias", "''"),
            new Head("onMessage({ body: alias, ...rest }, ctx) {", "alias", "rest.sender"));

    private static final List<String> STATEMENTS = List.of(
            "log(BODY.KEY);",
            "log(BODY.KEY.length);",
            "log(BODY[INDEX]);",
            "log(BODY[INDEX][0]);",
            "log(BODY[INDEX + 1]);",
            "log(BODY[0x1]);",
            "log(BODY?.KEY);",
            "log(BODY\n  .KEY);",
            "log(BODY./* a */KEY);",
            "log(BODY['KEY']);",
            "log(`${BODY.KEY}`);",
            "log([...BODY[INDEX]]);",
            "log((() => BODY.KEY)());",
            "log(BODY.at(INDEX));",
            "log(SENDER);",
            "const { KEY } = BODY; log(KEY);",
            "const { KEY: renamed } = BODY; log(renamed);",
            "const { KEY, ...others } = BODY; log(others);",
            "const [first] = BODY; log(first);",
            "const copy = BODY; log(copy.KEY);",
            "const copy = BODY; const second = copy; log(second[INDEX]);",
            "const copy = BODY\n[INDEX]; log(copy);",
            "'const copy = BODY_TEXT;'; // BODY_TEXT.KEY\n",
            "BODY.KEY = 'changed';",
            "delete BODY[INDEX];",
            "BODY.method = function () { return [this.b, this[1]]; }; log(CALL);");

    private static final List<String> CALLS = List.of(
            "BODY.method()",
            "BODY.method ()",
            "(BODY.method)()",
            "BODY.method?.()",
            "BODY.method``",
            "BODY.method /* a */ ()",
            "BODY.method // a\n()",
            "(BODY[9] = BODY.method, BODY[9]())");

    private record Head(String text, String body, String sender) {}

    @Property(tries = 150, seed = "1", shrinking = ShrinkingMode.OFF)
    void handlerSeesTheSameValuesWithoutItsProjection(@ForAll Random random) {
        Head head = choose(random, HEADS);
        StringBuilder text =
                new StringBuilder(head.text()).append(" const log = (value) => ctx.briefcase.push(value);");
        for (int count = random.nextInt(1, 4); count > 0; count--) {
            String statement = choose(random, STATEMENTS)
                    .replace("CALL", choose(random, CALLS))
                    .replace("BODY_TEXT", head.body().replace("\n", ""))
                    .replace("BODY", head.body())
                    .replace("SENDER", head.sender())
                    .replace("KEY", choose(random, KEYS))
                    .replace("INDEX", Integer.toString(random.nextInt(3)));
            text.append("\ntry { ").append(statement).append(" } catch (error) { log(error.name); }");
        }
        String handler = text.toString().replace("PARAMETER", choose(random, NAMES));
        List<Object> bodies = createBodies(random);

        // A handler that mentions `arguments` gets no projection.
        assertThat(runHandler(handler, bodies)).as(handler).isEqualTo(runHandler(handler + "/* arguments */", bodies));
    }

    private static List<Object> createBodies(Random random) {
        List<Object> bodies = new ArrayList<>();
        for (int index = 0; index < WARM_UP_COUNT + 4; index++) {
            byte[] shared = {(byte) index};
            List<Object> values = List.of("text" + index, "日本", shared, shared, index, List.of("nested"));
            Map<String, Object> object = new HashMap<>();
            KEYS.forEach(key -> object.put(key, choose(random, values)));
            object.put("1", choose(random, values));
            bodies.add(object);
            if (index >= WARM_UP_COUNT) {
                bodies.add(List.of(choose(random, values), choose(random, values), choose(random, values)));
                bodies.add(choose(random, values));
            }
        }
        return bodies;
    }

    private static String runHandler(String handler, List<Object> bodies) {
        String finish =
                "\nctx.briefcase = ctx.briefcase.map((value) => (typeof value === 'string' ? value : JSON.stringify(value) ?? ''));";
        try (TestGroup group = new TestGroup("{ createBriefcase: () => [], " + handler + finish + " } }")) {
            group.commit(bodies.toArray());
            return group.getBriefcaseJson();
        }
    }

    private static <T> T choose(Random random, List<T> options) {
        return options.get(random.nextInt(options.size()));
    }
}
