{
  onMessage({ body }, ctx) {
    ctx.briefcase.setCount = Array.isArray(body) ? body.length : 0;
  },
}
