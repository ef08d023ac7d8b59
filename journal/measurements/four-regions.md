# The campaign in four regions

## Questions

Only separate machines have a kernel that delays packets, so TCP's windows cannot be studied on one.

1. Which steps make a move across regions slow, and which its messages?
2. Is the campaign exact through a region's cut, a site's outage, the loss of two machines of a site, and a power loss on a tenth of the machines?
