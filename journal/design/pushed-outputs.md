# Pushed outputs

## Problem

A subscriber sent one request for each page, and the leader confirmed its leadership for each request with a heartbeat to both followers
([N98](../bugs/n98-deposed-leader-answers.md)). A page thus cost six frames. In the campaign, a site's 48 polls a second caused three quarters of all heartbeats.

## Design

| Rule | Reason |
|---|---|
| One `Fetch` gets pages until it has used 1 MiB of credit, 8 s have passed, or no message has come for 250 ms. | The request bounds what a slow or dead reader receives. The leader needs no state that outlives it. |
| A stream lasts at most as long as its subscription has been open. | Closing sends no request, so a short-lived reader must not leave long streams. |
| The first response needs a confirmation that follows the request. An entry that is proposed after the request, and has applied, is one. | A deposed leader cannot commit. A reader that waits for messages, also over HTTP, therefore causes no heartbeat. |
| Each page names the offset at which it starts. After any other page than the next, the reader sends a new request. | Frames can be lost, repeated or reordered, as through a relay. |
| A request that has had a page is never retransmitted. | Its offset is stale. After a restore, it would also pass the check of the reader's offset ([N82](../bugs/n82-restore-ids.md)). |
| A poll below 1 s always confirms its empty result with a request of its own. | Earlier, an empty response that had been under way since before the poll counted too. |

An idle stream ends after 250 ms or 2 s with a confirmed empty page, as a poll did, so a frozen leader is noticed as early as before.

## Options not built

- **Renewing a stream before it ends.** It needs stream ids and state between requests. It would save two round trips every 8 s or 1 MiB.
- **No confirmation at all.** An HTTP reader that passes no offset would get acknowledged messages from a deposed leader again.
- **Streaming over HTTP.** It would change the API. HTTP and Python keep one request per page.

## A reader that is gone

A subscription is stalled if it has an unacknowledged message of over 10 s, and has not been read for 10 s. The age alone would flag the campaign's subscriber, which
acknowledges every 256 KiB. The Java client stops fetching after its application has ignored a page for 5 s, so a blocked application shows too. A reader that polls and never
acknowledges shows only when its backlog nears the limit.

## Gain

See [the measurements](../measurements/stream-costs.md).
