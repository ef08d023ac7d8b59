{
  // A run takes about 1 ms.
  onMessage() {
    const startMs = Date.now();
    while (Date.now() === startMs);
  },
}
