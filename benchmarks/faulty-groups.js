// The latency of 30 healthy mailboxes after each of COUNT others has received one message that triggers FAULT.
// Arguments: js|same|java FAULT COUNT [repair]. With `same`, the healthy mailboxes have the faulty JavaScript code too.
// With `repair`, all mailboxes are at one site, and replaceGroup follows after 1 s. Java needs --allow-java-handlers.
const [variant, fault, faultyCount, repair] = args;
const JAVASCRIPT_FAULTS = {
  looping: 'for (;;);',
  allocating: 'for (const arrays = []; ; ) arrays.push(new Array(1024).fill(1));',
  uninterruptible: 'Array.from({ length: 0xffffffff });',
  aborting: "'7'.repeat(2e8).split('');",
};
const JAVA_FAULTS = {
  looping: 'while (true) {}',
  allocating: 'Object arrays = new long[1 << 20][1 << 10];',
  uninterruptible: 'java.util.stream.Stream.generate(StringBuilder::new).toList();',
};

function defineCheck(javaScript, java) {
  if (variant !== 'java') return defineGroup('check', `{ onMessage({ body }, ctx) { ${javaScript} } }`);
  const source = `import io.postrider.protocol.handler.*;
    public class Check implements HandlerGroup<Object> {
      public Object createBriefcase(Object params) { return 0; }
      public void onMessage(HandlerMessage message, HandlerContext<Object> context) { ${java} }
    }`;
  return { name: 'check', className: 'Check', source };
}

const listNames = (prefix, length) => Array.from({ length }, (_, index) => `${prefix}/${index}`);
const healthyNames = listNames('healthy', 30);
const faultyNames = listNames('faulty', Number(faultyCount));
const target = repair ? { site: 'site-0' } : {};
const healthyCode = "ctx.send('results', body);";
const faultyCode = `if (body === 0) { ${JAVASCRIPT_FAULTS[fault]} } else ${healthyCode}`;
const recorder = defineGroup('recorder', {
  createBriefcase: () => [],
  onMessage({ body, acceptedAtMs }, ctx) {
    ctx.briefcase.push({ sentAtMs: body, latencyMs: acceptedAtMs - body });
  },
});
createMailbox('results', { groups: recorder });
createMailboxes(healthyNames, {
  ...target,
  groups: defineCheck(variant === 'same' ? faultyCode : healthyCode, 'context.send("results", message.getBody());'),
});
createMailboxes(faultyNames, { ...target, groups: defineCheck(faultyCode, JAVA_FAULTS[fault]) });
const sender = openSender();
let sentCount = 0;

/** Sends for `durationMs`, and returns the time after which `isDone` first held. */
function sendLoad(durationMs, isDone) {
  let doneAfterMs;
  for (const startMs = Date.now(); Date.now() - startMs < durationMs; sleep(4)) {
    sender.send(healthyNames[sentCount++ % healthyNames.length], Date.now());
    if (doneAfterMs === undefined && sentCount % 50 === 0 && isDone?.()) doneAfterMs = Date.now() - startMs;
  }
  return doneAfterMs;
}

sendLoad(3000);
const faultAtMs = Date.now();
const result = { faultAtMs };
for (const name of faultyNames) sender.send(name, 0);
if (repair) {
  sendLoad(1000);
  const callAtMs = Date.now();
  replaceGroup(faultyNames, defineCheck('', ''), { immediate: true });
  result.repairMs =
    Date.now() - callAtMs + sendLoad(6000, () => listMailboxes(faultyNames).every(({ backlog }) => backlog === 0));
} else {
  result.firstSuspensionMs = sendLoad(10_000, () => listMailboxes(faultyNames).some(({ groups }) => groups[0].error));
}
sender.close();
sleep(1000);
const samples = getBriefcase('results', recorder);
const latenciesMs = samples
  .filter(({ sentAtMs }) => sentAtMs >= faultAtMs)
  .map(({ latencyMs }) => latencyMs)
  .sort((first, second) => first - second);
result.unhandledCount = sentCount - samples.length;
result.latencyP50Ms = latenciesMs[Math.floor(0.5 * latenciesMs.length)];
result.latencyP99Ms = latenciesMs[Math.floor(0.99 * latenciesMs.length)];
result.latencyMaxMs = latenciesMs.at(-1);
console.log(JSON.stringify(result));
