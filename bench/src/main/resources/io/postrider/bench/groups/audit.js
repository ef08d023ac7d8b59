{
  // Keeps an order-sensitive digest of each device's messages.
  createBriefcase: (params) => ({ digests: new Array(params.devicesPerMailbox).fill(0) }),
  onMessage(message, ctx) {
    const body = message.body;
    const digests = ctx.briefcase.digests;
    const slot = (body.device / ctx.params.mailboxCount) | 0;
    const word = (Math.imul(body.sequence, 4099) + ((body.value * 16) | 0) + body.detail.length) | 0;
    digests[slot] = Math.imul(digests[slot] ^ word, 16777619);
  },
}
