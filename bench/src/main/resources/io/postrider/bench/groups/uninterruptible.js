{
  onMessage() {
    Array.from({ length: 0xffffffff });
  },
}
