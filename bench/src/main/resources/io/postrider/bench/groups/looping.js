{
  onMessage() {
    for (;;);
  },
}
