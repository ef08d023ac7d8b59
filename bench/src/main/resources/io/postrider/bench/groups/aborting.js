{
  onMessage() {
    '7'.repeat(2e8).split('');
  },
}
