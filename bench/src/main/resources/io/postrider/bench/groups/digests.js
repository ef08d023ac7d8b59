{
  // Helpers that are added to every group that calls one of them.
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
}
