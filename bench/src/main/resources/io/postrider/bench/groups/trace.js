{
  // Attached to a live mailbox: records which range of each device's messages it saw.
  createBriefcase: () => ({ ranges: new Map() }),
  onMessage(message, ctx) {
    const { device, sequence } = message.body;
    const range = ctx.briefcase.ranges.get(device);
    if (range === undefined) {
      ctx.briefcase.ranges.set(device, { first: sequence, last: sequence, gapCount: 0 });
    } else {
      range.gapCount += sequence === range.last + 1 ? 0 : 1;
      range.last = sequence;
    }
  },
}
