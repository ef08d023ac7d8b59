{
  onMessage() {
    for (const arrays = []; ; ) arrays.push(new Array(1024).fill(arrays.length));
  },
}
