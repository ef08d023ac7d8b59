{
  // One stage of a chain: forwards every message to the mailbox with the same index in the next stage.
  createBriefcase: () => ({ destination: '' }),
  onAttach(ctx) {
    ctx.briefcase.destination = ctx.params.nextPrefix + ctx.mailbox.slice(ctx.mailbox.lastIndexOf('/') + 1);
  },
  onMessage(message, ctx) {
    ctx.send(ctx.briefcase.destination, message.body);
  },
}
