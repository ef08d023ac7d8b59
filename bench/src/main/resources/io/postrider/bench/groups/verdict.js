{
  // Judges one rig, and reports the messages that request an output to the results mailbox of its site.
  createBriefcase: () => ({ verdict: 'pass', messageCount: 0, alarmCount: 0, violationCount: 0 }),
  onMessage(message, ctx) {
    const body = message.body;
    const { briefcase, params } = ctx;
    briefcase.messageCount++;
    if (body.kind === 'alarm') {
      briefcase.alarmCount++;
    } else if (body.kind === 'probe' ? body.value > params.maxCelsius : body.value !== 0) {
      briefcase.violationCount++;
      briefcase.verdict = 'fail';
    }
    if (body.output !== 0) {
      const site = (body.device % params.mailboxCount) % params.siteCount;
      const { device, sequence, sentAt, output } = body;
      ctx.send(params.outputPrefix + (site % params.outputCount), { device, sequence, sentAt, output });
    }
  },
}
