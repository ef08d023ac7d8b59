{
  // Is suspended at its first message. audit.js can continue from its briefcase.
  createBriefcase: (params) => ({ digests: new Array(params.devicesPerMailbox).fill(0) }),
  onMessage() {
    throw new Error('the check is unfinished');
  },
}
