{
  // Keeps an order-sensitive digest of each device's messages. With params.fullDigest, it covers every byte.
  createBriefcase: (params) => ({ digests: new Array(params.devicesPerMailbox).fill(0) }),
  digestDetail(detail) {
    return typeof detail === 'string' ? this.digestText(detail) : this.digestBytes(detail);
  },
  onMessage(message, ctx) {
    const body = message.body;
    const { mailboxCount, fullDigest } = ctx.params;
    const digests = ctx.briefcase.digests;
    const slot = (body.device / mailboxCount) | 0;
    while (digests.length <= slot) digests.push(0);
    let digest = digests[slot];
    if (fullDigest) {
      digest = Math.imul(digest ^ this.digestText(body.kind), 16777619);
      digest = Math.imul(digest ^ body.device, 16777619);
      digest = Math.imul(digest ^ this.digestNumber(body.value), 16777619);
      digest = Math.imul(digest ^ this.digestNumber(body.sentAt), 16777619);
      digest = Math.imul(digest ^ body.output, 16777619);
    }
    const detailDigest = fullDigest ? this.digestDetail(body.detail) : body.detail.length;
    const word = (Math.imul(body.sequence, 4099) + ((body.value * 16) | 0) + detailDigest) | 0;
    digests[slot] = Math.imul(digest ^ word, 16777619);
  },
}
