{
  // Fills its briefcase with params.entryCount entries of 4 KiB, then rewrites one for every 100th message.
  createBriefcase: () => ({ messageCount: 0, writeCount: 0 }),
  onMessage(message, ctx) {
    const { briefcase, params } = ctx;
    if (++briefcase.messageCount <= params.entryCount || briefcase.messageCount % 100 === 0) {
      const version = briefcase.writeCount++;
      briefcase['entry' + (version % params.entryCount)] = String(version).padStart(16, '0').repeat(256);
    }
  },
}
