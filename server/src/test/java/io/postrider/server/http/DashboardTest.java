package io.postrider.server.http;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;

import com.microsoft.playwright.Browser;
import com.microsoft.playwright.BrowserType;
import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.Playwright;
import com.microsoft.playwright.Route;
import com.microsoft.playwright.assertions.PlaywrightAssertions;
import com.microsoft.playwright.options.KeyboardModifier;
import io.postrider.client.PostriderClient;
import io.postrider.client.Sender;
import io.postrider.protocol.client.Selector;
import io.postrider.protocol.client.WaitOptions;
import io.postrider.protocol.cluster.ClusterStatus;
import io.postrider.protocol.cluster.NodeInfo;
import io.postrider.protocol.cluster.NodeStatus;
import io.postrider.protocol.cluster.ProcessInfo;
import io.postrider.protocol.cluster.ShardReport;
import io.postrider.protocol.history.Retention;
import io.postrider.protocol.model.MailboxSpec;
import io.postrider.protocol.model.Target;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.assertj.core.api.Assertions;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Drives the dashboard of a real node in Chromium, over HTTPS. A virtual clock triggers its refreshes. */
@ExtendWith(TestCluster.Resolver.class)
class DashboardTest {
    private static final int MACHINE_COUNT = 600;

    private static @Nullable Playwright playwright;
    private static Browser browser;

    private Page page;
    private String url;
    private String token;
    private Consumer<Route> statusHandler = Route::resume;

    @BeforeAll
    static void startBrowser() throws Exception {
        Programs.runProgram(new ProcessBuilder("chromium", "--version"), "");
        String chromium = Programs.runProgram(new ProcessBuilder("sh", "-c", "command -v chromium"), "")
                .strip();
        String node = Programs.runProgram(new ProcessBuilder("node", "--print", "process.execPath"), "")
                .strip();
        playwright = Playwright.create(new Playwright.CreateOptions()
                .setEnv(Map.of("PLAYWRIGHT_SKIP_BROWSER_DOWNLOAD", "1", "PLAYWRIGHT_NODEJS_PATH", node)));
        browser = playwright
                .chromium()
                .launch(new BrowserType.LaunchOptions()
                        .setExecutablePath(Path.of(chromium))
                        .setArgs(
                                List.of("--disable-quic", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1")));
        PlaywrightAssertions.setDefaultAssertionTimeout(30_000);
    }

    @AfterAll
    static void stopBrowser() {
        if (playwright != null) {
            playwright.close();
        }
    }

    @BeforeEach
    void openTab(TestCluster cluster) {
        url = cluster.getUrl(1).replace("http:", "https:");
        token = cluster.file.deriveMonitorToken();
        page = browser.newContext(new Browser.NewContextOptions().setIgnoreHTTPSErrors(true))
                .newPage();
        page.clock().install();
        page.route("**/v1/status?*", route -> statusHandler.accept(route));
    }

    @AfterEach
    void closeTab() {
        page.context().close();
    }

    @Test
    void explainsASuspendedGroupAndShowsUsersTextAsText(TestCluster cluster) {
        String mailbox = "dashboard/<b>&é";
        cluster.client.createMailbox(mailbox).join();
        String source =
                "{ onAttach(ctx) { ctx.setTimer('silence', 3600000); }, onTimer() {}, onMessage() { throw new Error('<i>failed'); } }";
        cluster.client
                .attachGroup(Selector.of(mailbox), PostriderClient.defineGroup("check", source, Map.of("unit", "<b>")))
                .join();
        Sender sender = cluster.client.openSender("probe-17").join();
        sender.send(mailbox, 1);
        sender.close().join();
        cluster.client
                .waitUntilHandled(Selector.of(mailbox), new WaitOptions(false, true))
                .join();

        page.navigate(url + "/#token=" + token);
        assertThat(findValue("Health")).hasText("Unhealthy");
        assertThat(findSection("Suspended groups")).containsText("<i>failed");
        assertThat(findSection("Machines").locator(".good")).hasCount(3);
        assertThat(findSection("Most lagging")).containsText("check (suspended)");
        assertThat(findSection("Oldest unhandled message")).containsText(Pattern.compile("Age\\s*\\d"));
        assertThat(page.locator("b, i")).hasCount(0);

        Locator link = findSection("Suspended groups").getByText(mailbox);
        Page tab = page.context()
                .waitForPage(
                        () -> link.click(new Locator.ClickOptions().setModifiers(List.of(KeyboardModifier.CONTROL))));
        for (String text : List.of("Mailbox " + mailbox, "<i>failed", "{\"unit\":\"<b>\"}", "probe-17", "silence")) {
            assertThat(tab.locator("main")).containsText(text);
        }
        assertThat(tab.locator("b, i")).hasCount(0);
    }

    @Test
    void showsBriefcasesMessagesAndLogLinesAsTextOnlyToTheOperator(TestCluster cluster) {
        String source = "{ onMessage({ body }, ctx) { ctx.briefcase.last = `<b>${body}`; ctx.log(`<i>${body}`); } }";
        cluster.client
                .createMailbox(new MailboxSpec(
                        "inspected",
                        Target.ANY,
                        List.of(PostriderClient.defineGroup("check", source)),
                        null,
                        Retention.ofBytes(1 << 20)))
                .join();
        cluster.client.sendMessage("inspected", "<u>secret").join();

        page.navigate(url + "/#mailbox=inspected&token=" + token);
        assertThat(findSection("Groups")).containsText("check");
        assertThat(page.locator("main")).not().containsText("secret");
        assertThat(page.locator("main")).containsText("need the operator's token");
        page.navigate("about:blank");
        page.navigate(url + "/#mailbox=inspected&token=" + cluster.file.token());
        assertThat(findSection("Latest messages")).containsText("\"<u>secret\"");
        page.clock().resume();
        assertThat(findSection("Briefcases")).containsText("{\"last\":\"<b><u>secret\"}");
        assertThat(findSection("Log lines")).containsText("<i><u>secret");
        assertThat(page.locator("b, i, u")).hasCount(0);
    }

    @Test
    void asksAgainForAMissingTruncatedOrWrongToken() {
        for (String wrongToken : List.of("", token.substring(0, 8) + "…", "0123abcd")) {
            page.navigate("about:blank");
            page.navigate(url + "/#token=" + wrongToken);
            assertThat(page.locator("#login")).isVisible();
            assertThat(page.locator("#notice"))
                    .hasText(Pattern.compile(wrongToken.isEmpty() ? "^$" : "not the monitor or operator token"));
        }
        page.getByLabel("Token").fill(token);
        page.getByLabel("Token").press("Enter");
        assertThat(findValue("Nodes up")).hasText("3 of 3");
    }

    @Test
    void repeatedSearchFindsANewMailbox(TestCluster cluster) {
        page.navigate(url + "/#token=" + token);
        Locator search = page.getByLabel("Mailbox name or glob");
        search.fill("dashboard/new");
        search.press("Enter");
        assertThat(findSection("Matches")).containsText("case-sensitive");

        cluster.client.createMailbox("dashboard/new-1").join();
        search.press("Enter");
        assertThat(findSection("Matches").locator("a")).hasText("dashboard/new-1");
    }

    @Test
    void namesTheMachineThatIsDownAmongHundreds() {
        serveOverview(417, false);
        page.navigate(url + "/#token=" + token);
        assertThat(findValue("Health")).hasText("machine-417 is down");
        assertThat(findSection("Machines").locator("tr")).hasCount(1 + MACHINE_COUNT);
        assertThat(findSection("Machines").locator("tr").nth(1)).containsText("machine-417down");
        assertThat(findSection("Suspended groups")).containsText("(100 of 151)");

        serveOverview(417, true);
        page.clock().runFor(2100);
        assertThat(findValue("Mailboxes")).hasText("≥ 6,000");
        assertThat(findSection("Machines").locator("tr").nth(1)).containsText("0 of 1unknown");
        assertThat(findSection("Sites").locator("tr").nth(1)).containsText("lost0 of 3unknown");
        assertThat(findSection("Cluster")).containsText("The totals are partial");
        assertThat(findSection("Machines").locator("tr").nth(2)).containsText("1 of 1≥ 10");
        assertThat(findSection("Moves")).containsText("Unknown for the shards without a leader");
    }

    @Test
    void longNameLeavesTheFiguresInView() {
        serveOverview(-1, false);
        page.navigate(url + "/#token=" + token);
        Locator rows = findSection("Hottest").locator(".rows");

        assertThat(rows).containsText("1,234");
        Assertions.assertThat(rows.evaluate("rows => rows.scrollWidth - rows.clientWidth"))
                .isEqualTo(0);
    }

    @Test
    void phoneShowsTheDetailOfAProblem() {
        serveOverview(-1, false);
        page.setViewportSize(390, 800);
        page.navigate(url + "/#token=" + token);
        Locator detail = findSection("Suspended groups").locator("pre").first();

        assertThat(detail).hasText("failed");
        Assertions.assertThat(detail.boundingBox().width).isGreaterThan(250);
        Assertions.assertThat(detail.boundingBox().x + detail.boundingBox().width)
                .isLessThan(390);
    }

    @Test
    void unknownMailboxEndsTheLoading() {
        page.navigate(url + "/#mailbox=dashboard/absent&token=" + token);

        assertThat(page.locator("#notice")).containsText("dashboard/absent");
        assertThat(page.locator("#age")).isEmpty();
    }

    @Test
    void refreshKeepsSelectionFocusAndScrollPosition() {
        serveOverview(-1, false);
        page.navigate(url + "/#token=" + token);
        Locator link = page.getByText("rig/7", new Page.GetByTextOptions().setExact(true));
        Locator machines = findSection("Machines").locator(".rows");
        page.getByText("Dead letters").selectText();
        link.focus();
        machines.evaluate("rows => rows.scrollTop = 500");

        serveOverview(3, false);
        page.clock().runFor(2100);

        assertThat(findValue("Health")).hasText("machine-3 is down");
        assertThat(link).isFocused();
        assertThat(machines).hasJSProperty("scrollTop", 500);
        Assertions.assertThat(page.evaluate("getSelection().toString()")).isEqualTo("Dead letters");
    }

    @Test
    void plotsDoNotInterpolateAcrossAPeriodWithoutSamples() {
        page.navigate(url + "/#token=" + token);
        Object columns = page.evaluate("""
                async () => {
                  const { buildColumns } = await import('/charts.js');
                  const samples = [0, 13_000, 200_000].map((timeMs, ageMs) => ({ timeMs, ageMs }));
                  return JSON.stringify(buildColumns(samples, [(sample) => sample.ageMs]));
                }""");

        Assertions.assertThat(columns).isEqualTo("[[0,13,199,200],[0,1,null,2]]");
    }

    @Test
    void staleDataIsNeverHealthy() {
        serveOverview(-1, false);
        page.navigate(url + "/#token=" + token);
        assertThat(findValue("Health")).hasText("Healthy");

        statusHandler = Route::abort;
        page.clock().runFor(2100);
        assertThat(findValue("Health")).hasText("Unknown");
        assertThat(page.locator("#notice")).hasText(Pattern.compile("is \\d+ s old.*does not answer"));

        serveOverview(-1, false);
        page.clock().runFor(2100);
        assertThat(findValue("Health")).hasText("Healthy");

        statusHandler = _ -> {};
        page.clock().runFor(7500);
        assertThat(page.locator("#notice")).hasText(Pattern.compile("is \\d+ s old. Waiting for"));
        assertThat(findValue("Health")).hasText("Unknown");
    }

    private Locator findValue(String label) {
        return page.locator("dt:text-is('" + label + "') + dd");
    }

    private Locator findSection(String title) {
        return page.locator("section:has(h2:has-text('" + title + "'))");
    }

    /** Replaces the node's status with that of a large cluster. */
    private void serveOverview(int downMachineIndex, boolean isPartial) {
        List<NodeStatus> nodes = IntStream.range(0, MACHINE_COUNT)
                .mapToObj(index -> new NodeStatus(
                        new NodeInfo(index + 1, "127.0.0.1", 1, 1, "region", "site", "machine-" + index),
                        index == downMachineIndex ? "down" : "up",
                        new ProcessInfo(1, "", ""),
                        index == downMachineIndex ? 0 : 10))
                .toList();
        List<ShardReport.Problem> problems = IntStream.range(0, 100)
                .mapToObj(index -> new ShardReport.Problem(
                        ShardReport.Problem.Kind.SUSPENDED_GROUP, "rig/" + index, "check", "failed"))
                .toList();
        StatusEndpoint.Overview overview = new StatusEndpoint.Overview(
                !isPartial,
                List.of(),
                0,
                0,
                0,
                0,
                List.of(
                        new StatusEndpoint.Site("site", MACHINE_COUNT, MACHINE_COUNT, 10 * MACHINE_COUNT, 0),
                        new StatusEndpoint.Site("lost", 3, 0, 0, 0)),
                List.of(new StatusEndpoint.Hot("x".repeat(256), 1234, "site", List.of())),
                List.of(),
                problems,
                151,
                isPartial,
                new ClusterStatus(List.of(), true, nodes, List.of(), List.of()).listMachines(),
                List.of(),
                List.of());
        byte[] body =
                Reply.ofJson(200, new StatusEndpoint.AgedOverview(0, overview)).content();
        statusHandler = route -> route.fulfill(new Route.FulfillOptions().setBodyBytes(body));
    }
}
