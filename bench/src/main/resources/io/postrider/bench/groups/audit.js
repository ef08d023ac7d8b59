{
  // Keeps an order-sensitive digest of each device's messages. With params.fullDigest, it covers every byte.
  createBriefcase: (params) => ({ digests: new Array(params.devicesPerMailbox).fill(0) }),
  digestNumber(value) {
    // Devices send only multiples of 1/16.
    const steps = value * 16;
    return steps === Math.floor(steps) ? steps ^ (steps / 4294967296) : -1;
  },
  digestText(text) {
    let digest = text.length;
    for (let index = 0; index < text.length; index++) digest = Math.imul(digest ^ text.charCodeAt(index), 16777619);
    return digest;
  },
  digestBytes(bytes) {
    const length = bytes.length;
    const view = new DataView(bytes.buffer, bytes.byteOffset, length);
    let digest = length;
    let index = 0;
    for (; index + 4 <= length; index += 4) digest = Math.imul(digest ^ view.getInt32(index, true), 16777619);
    for (; index < length; index++) digest = Math.imul(digest ^ bytes[index], 16777619);
    return digest;
  },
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
