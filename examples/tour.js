// A mailbox that moves itself to every site, records each visit in its briefcase and reports the route.
//
//   postrider run examples/tour.js

const tour = defineGroup('tour', {
  createBriefcase: () => ({ visits: [] }),
  onAttach(ctx) {
    this.recordVisit(ctx);
  },
  onArrival(ctx) {
    this.recordVisit(ctx);
  },
  recordVisit(ctx) {
    const { visits } = ctx.briefcase;
    visits.push({ site: ctx.location.site, machine: ctx.location.machine });
    const nextSite = ctx.params.sites[visits.length];
    if (nextSite) ctx.moveMailbox(ctx.mailbox, { site: nextSite });
    else ctx.send('tour/reports', visits);
  },
});

const liveNodes = listNodes().filter((node) => node.state === 'up');
const sites = [...new Set(liveNodes.map((node) => node.site))].sort();

createMailbox('tour/reports');
const reports = openSubscription('tour/reports', 'console');
createMailbox('tour/agent', { site: sites[0], groups: [{ group: tour, params: { sites } }] });

const [report] = reports.poll({ timeoutMs: 60_000 });
console.log(`Visited ${report.body.map((visit) => visit.site).join(' -> ')}`);
deleteMailbox('tour/*', { force: true });
