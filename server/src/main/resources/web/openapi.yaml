openapi: 3.1.0
info:
  title: Postrider HTTP API
  version: 0.7.0
  license: { name: Apache-2.0, identifier: Apache-2.0 }
  description: >-
    Every node serves every request. A scalar member of a request body may be given as a query parameter instead.
    The operator token is accepted wherever another token is listed.
servers:
  - url: /
security:
  - device: []
paths:
  /v1/senders:
    post:
      operationId: openSender
      summary: Allocate one generation for all channels of a sender instance
      parameters: [$ref: "#/components/parameters/timeoutMs"]
      requestBody:
        content:
          application/json:
            schema: { type: object, required: [sender], properties: { sender: { type: string } } }
      responses:
        "200":
          description: The generation, and this node's limit on request bodies.
          content:
            application/json:
              schema:
                type: object
                properties:
                  generation: { type: integer }
                  maxRequestBytes: { type: integer }
                  needsClose: { type: boolean, description: Always true. A sender should end with DELETE /v1/channels. }
                  wallClockMs: { type: integer, description: The time on the clock of this node. }
        default: { $ref: "#/components/responses/Error" }
  /v1/channels:
    post:
      operationId: openChannel
      summary: Open a channel, fencing earlier instances of the sender at that mailbox
      parameters: [$ref: "#/components/parameters/timeoutMs"]
      requestBody:
        content:
          application/json:
            schema:
              oneOf:
                - $ref: "#/components/schemas/OpenChannel"
                - { type: array, maxItems: 10000, items: { $ref: "#/components/schemas/OpenChannel" } }
      responses:
        "200":
          description: The channel or, for an array, a channel or an error for each item.
          content:
            application/json:
              schema:
                oneOf:
                  - $ref: "#/components/schemas/Channel"
                  - type: array
                    items: { oneOf: [$ref: "#/components/schemas/Channel", $ref: "#/components/schemas/Error"] }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: closeChannel
      summary: Close a channel, so that no timer waits for it and an issued token can take an operator's sender name
      description: A device token keeps the name and the handle. The body may be an array of objects with these parameters as members.
      parameters:
        - { name: channel, in: query, schema: { type: string } }
        - { name: location, in: query, description: The latest that a response had., schema: { type: string } }
        - { name: blockedMs, in: query, description: The blocked time since lastSequence., schema: { type: integer } }
        - { name: lastSequence, in: query, schema: { type: integer } }
        - $ref: "#/components/parameters/timeoutMs"
      responses:
        "200": { description: "An empty object or, for an array, that or an error for each item." }
        default: { $ref: "#/components/responses/Error" }
  /v1/messages:
    post:
      operationId: sendMessages
      summary: Save consecutive messages; a repeat is acknowledged again, and other bodies get SEQUENCE_CONFLICT
      parameters: [$ref: "#/components/parameters/timeoutMs"]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              oneOf:
                - $ref: "#/components/schemas/Send"
                - { type: array, maxItems: 10000, items: { $ref: "#/components/schemas/Send" } }
      responses:
        "200":
          description: All bodies are saved or, for an array, each item has its own result or error.
          content:
            application/json:
              schema:
                oneOf:
                  - $ref: "#/components/schemas/Saved"
                  - type: array
                    items: { oneOf: [$ref: "#/components/schemas/Saved", $ref: "#/components/schemas/Error"] }
        default: { $ref: "#/components/responses/Error" }
  /v1/channels/promises:
    post:
      operationId: promiseTime
      summary: Declare that no further message of the channel has a sentAtMs before untilMs
      description: Send it after the earlier messages are saved. The body may be an array of such objects.
      parameters: [$ref: "#/components/parameters/timeoutMs"]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [channel, untilMs]
              properties: { channel: { type: string }, untilMs: { type: integer }, location: { type: string } }
      responses:
        "200": { description: "An empty object or, for an array, that or an error for each item." }
        default: { $ref: "#/components/responses/Error" }
  /v1/channels/outputs:
    get:
      operationId: awaitOutputs
      summary: Wait until the mailbox has handled its messages and delivered their sends, such as a reply
      parameters:
        - { name: channel, in: query, required: true, schema: { type: string } }
        - { name: waitMs, in: query, required: true, schema: { type: integer, minimum: 1 } }
        - $ref: "#/components/parameters/timeoutMs"
      responses:
        "200": { description: "An object with isComplete, which is false after waitMs." }
        default: { $ref: "#/components/responses/Error" }
  /v1/clients/promises:
    post:
      operationId: givePromises
      summary: For a client that stamps its messages, answer the previous queries and wait up to 1 s for the next
      parameters: [$ref: "#/components/parameters/clientId", $ref: "#/components/parameters/timeoutMs"]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                answers:
                  type: array
                  items:
                    type: object
                    required: [id, clockMs, promises]
                    properties:
                      id: { type: integer }
                      clockMs: { type: integer }
                      promises:
                        type: array
                        description: One for each channel of the query.
                        items:
                          type: object
                          required: [promiseMs]
                          properties:
                            promiseMs: { type: integer, description: The first unacknowledged stamp or clockMs. }
                            blockedMs: { type: integer, description: Omit it for an unknown channel. }
      responses:
        "200":
          description: The unanswered queries.
          content: { application/json: { schema: { $ref: "#/components/schemas/Queries" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/clients:
    delete:
      operationId: closeClient
      summary: Declare that the client will send nothing more, so that no timer waits for it
      parameters: [$ref: "#/components/parameters/clientId", $ref: "#/components/parameters/timeoutMs"]
      responses:
        "200":
          description: No queries.
          content: { application/json: { schema: { $ref: "#/components/schemas/Queries" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/subscriptions:
    parameters: &subscription
      - $ref: "#/components/parameters/mailbox"
      - { name: name, in: query, required: true, schema: { type: string } }
      - name: mailboxId
        in: query
        description: Makes the request fail if the mailbox was deleted and created again.
        schema: { type: string }
      - { name: location, in: query, description: The latest that a response had., schema: { type: string } }
      - name: sessionId
        in: query
        description: With requestSequence, identifies an open or delete, whose copies then have no further effect.
        schema: { type: string }
      - { name: requestSequence, in: query, schema: { type: integer, minimum: 1 } }
      - $ref: "#/components/parameters/timeoutMs"
    post:
      operationId: openSubscription
      summary: Create a subscription unless it exists
      responses:
        "200":
          description: The durable cursor.
          content:
            application/json:
              schema:
                type: object
                properties: { mailboxId: { type: string }, nextOffset: { type: integer }, location: { type: string } }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: deleteSubscription
      summary: Delete a subscription and release its messages
      responses: &empty
        "200": { description: An empty object. }
        default: { $ref: "#/components/responses/Error" }
  /v1/subscriptions/messages:
    parameters: *subscription
    get:
      operationId: pollMessages
      summary: Read from fromOffset or from the durable cursor, whichever is higher
      parameters:
        - { name: fromOffset, in: query, schema: { type: integer, minimum: 0, default: 0 } }
        - name: waitMs
          in: query
          description: How long to wait for the first message. It must be below timeoutMs.
          schema: { type: integer, minimum: 0, default: 0 }
      responses:
        "200":
          description: A page, possibly empty, and the fromOffset of the next one.
          content:
            application/json:
              schema:
                type: object
                properties:
                  nextOffset: { type: integer }
                  location: { type: string, description: Replaces an outdated location of the request. }
                  messages:
                    type: array
                    items:
                      type: object
                      properties:
                        offset: { type: integer }
                        sender: { type: string }
                        sequence: { type: integer }
                        acceptedAtMs: { type: integer }
                        body: { $ref: "#/components/schemas/Value" }
        default: { $ref: "#/components/responses/Error" }
  /v1/subscriptions/acknowledgements:
    parameters: *subscription
    post:
      operationId: acknowledgeOffset
      summary: Move the durable cursor past offset
      parameters:
        - { name: offset, in: query, required: true, schema: { type: integer, minimum: 0 } }
      responses: *empty
  /v1/readers:
    post:
      operationId: openReader
      summary: Open a reader of an exclusive subscription on this node
      description: The selector is a name or a glob, or in a body an array of them.
      parameters:
        - { name: selector, in: query, required: true, schema: { type: string } }
        - &readerName { name: name, in: query, required: true, schema: { type: string } }
        - $ref: "#/components/parameters/timeoutMs"
      responses:
        "200": { description: "readerId, which is valid on this node until 70 s pass without a poll." }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: closeReader
      summary: Pass the reader's leases to the other readers
      parameters:
        - &readerId { name: readerId, in: query, required: true, schema: { type: string } }
      responses: *empty
  /v1/readers/subscription:
    delete:
      operationId: deleteExclusiveSubscription
      summary: Close the reader and remove the cursors of its selector
      parameters: [*readerId]
      responses: *empty
  /v1/readers/messages:
    get:
      operationId: pollReader
      summary: Read the messages of the mailboxes that are leased to the reader
      description: fromIndex is 0, and then the last nextIndex.
      parameters:
        - *readerId
        - { name: fromIndex, in: query, required: true, schema: { type: integer } }
        - { name: waitMs, in: query, schema: { type: integer, minimum: 0, default: 0 } }
        - $ref: "#/components/parameters/timeoutMs"
      responses:
        "200": { description: "nextIndex, and messages like those of pollMessages with mailbox and leaseId." }
        default: { $ref: "#/components/responses/Error" }
  /v1/readers/acknowledgements:
    post:
      operationId: acknowledgeLease
      summary: Move the cursor of a leased mailbox past offset, on any node
      description: The body may be an array of these parameters, which gets an array of results.
      parameters:
        - $ref: "#/components/parameters/mailbox"
        - *readerName
        - { name: leaseId, in: query, required: true, schema: { type: integer } }
        - { name: offset, in: query, required: true, schema: { type: integer, minimum: 0 } }
      responses: *empty
  /v1/nodes:
    get:
      operationId: listNodes
      summary: Get the addresses of a few active nodes
      description: Each successful response of a device endpoint also has them, in the header Postrider-Nodes.
      parameters:
        - { name: site, in: query, schema: { type: string }, description: The site whose nodes siteAddresses lists. }
        - { name: mailbox, in: query, schema: { type: string }, description: Its site is the default. }
        - { name: key, in: query, schema: { type: integer }, description: It orders siteAddresses. }
        - $ref: "#/components/parameters/timeoutMs"
      responses:
        "200": { description: "addresses and siteAddresses, each as HOST:PORT, site and pollIntervalMs." }
        default: { $ref: "#/components/responses/Error" }
  /v1/briefcase:
    get:
      operationId: getBriefcase
      summary: Read a committed briefcase
      security: [operator: []]
      parameters:
        - $ref: "#/components/parameters/mailbox"
        - { name: group, in: query, required: true, schema: { type: string } }
        - $ref: "#/components/parameters/timeoutMs"
      responses:
        "200":
          description: The briefcase.
          content:
            application/json:
              schema: { type: object, properties: { briefcase: { $ref: "#/components/schemas/Value" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/history:
    get:
      operationId: readMessages
      summary: Read a page of the history of a mailbox with retention
      description: >-
        A page has up to about 1 MiB of messages, oldest first. It begins at the start of the range if fromOffset or fromMs is
        given, and otherwise ends at its end.
      security: [operator: []]
      parameters:
        - $ref: "#/components/parameters/mailbox"
        - { name: fromOffset, in: query, schema: { type: integer, minimum: 0 } }
        - { name: beforeOffset, in: query, schema: { type: integer, minimum: 0 } }
        - { name: fromMs, in: query, description: The least acceptedAtMs., schema: { type: integer, minimum: 0 } }
        - { name: toMs, in: query, description: Exclusive., schema: { type: integer, minimum: 0 } }
        - { name: limit, in: query, schema: { type: integer, minimum: 1 } }
        - { name: mailboxId, in: query, description: From next., schema: { type: integer } }
        - $ref: "#/components/parameters/timeoutMs"
      responses:
        "200":
          description: >-
            messages, as in a subscription's page; gaps, each with fromOffset, beforeOffset and the reason notRetained,
            unreachable, lost or pending; and next, the parameters for the rest of the range, or null.
        default: { $ref: "#/components/responses/Error" }
  /v1/log:
    get:
      operationId: readLog
      summary: Read the retained ctx.log lines of a mailbox
      security: [operator: []]
      parameters: [$ref: "#/components/parameters/mailbox", $ref: "#/components/parameters/timeoutMs"]
      responses:
        "200":
          description: lines, oldest first, each with id, timeMs, group and text. Its number is id minus skippedIdCount.
        default: { $ref: "#/components/responses/Error" }
  /v1/mailbox:
    get:
      operationId: describeMailbox
      summary: Describe one mailbox
      security: [monitor: []]
      parameters: [$ref: "#/components/parameters/mailbox", $ref: "#/components/parameters/timeoutMs"]
      responses:
        "200":
          description: >-
            What describeMailbox returns to a script: name, node, machine, site, epoch, backlog, backlogBytes, groups,
            subscriptions, outbox, deadLetterCount, channelCount, movePhase, deleting, replicas, traffic, senders,
            oldestUnhandledAgeMs, lastMessageAtMs, missedMessageCount, retention and history.
        default: { $ref: "#/components/responses/Error" }
  /v1/mailboxes:
    get:
      operationId: listNames
      summary: List mailbox names
      security: [monitor: []]
      parameters:
        - { name: glob, in: query, schema: { type: string, default: "*" } }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 100000, default: 100 } }
        - $ref: "#/components/parameters/timeoutMs"
      responses:
        "200":
          description: The first matches.
          content:
            application/json:
              schema: { type: object, properties: { names: { type: array, items: { type: string } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/status:
    get:
      operationId: getStatus
      summary: Summarize the cluster
      security: [monitor: []]
      responses:
        "200":
          description: >-
            An object with healthy, reasons, backlogBytes, suspendedGroupCount, deadLetterCount, moveCount, problemCount,
            partial (whether those totals lack a shard), ageMs, machines, sites, history (300 samples at most), hottest
            and lagging (10 each at most), and moves and problems (100 each at most).
        default: { $ref: "#/components/responses/Error" }
  /v1/monitor-token:
    get:
      operationId: getMonitorToken
      summary: Get the read-only token for metrics and the dashboard
      security: [operator: []]
      responses:
        "200": { description: An object with token. }
        default: { $ref: "#/components/responses/Error" }
  /metrics:
    get:
      operationId: getMetrics
      summary: Scrape this node
      security: [monitor: []]
      responses:
        "200": { description: The Prometheus text format. }
        default: { $ref: "#/components/responses/Error" }
  /healthz:
    get:
      operationId: getHealth
      summary: Tell whether this node serves
      security: []
      responses:
        "200": { description: The node has joined and its replicas have caught up. }
        "503": { description: The node does not serve. }
components:
  securitySchemes:
    device: { type: http, scheme: bearer, description: The token in device.json. }
    operator: { type: http, scheme: bearer, description: The token in operator.json. }
    monitor: { type: http, scheme: bearer, description: The token from /v1/monitor-token. }
  parameters:
    clientId: { name: clientId, in: query, required: true, schema: { type: string } }
    mailbox: { name: mailbox, in: query, required: true, schema: { type: string } }
    timeoutMs: { name: timeoutMs, in: query, schema: { type: integer, minimum: 1, maximum: 60000, default: 30000 } }
  responses:
    Error:
      description: A refusal. The statuses 429 and 503 are retryable.
      content:
        application/json:
          schema: { $ref: "#/components/schemas/Error" }
  schemas:
    Value:
      description: >-
        Any JSON value. An object whose only key is $number, $bigint, $bytes, $date, $set, $map, $error, $ref, $object or
        the name of a typed array stands for a type that JSON lacks.
    OpenChannel:
      type: object
      required: [sender, mailbox]
      properties:
        sender: { type: string }
        mailbox: { type: string }
        site: { type: string, description: The sender's site in traffic statistics. }
        generation: { type: integer, description: A result of /v1/senders. Without it a new generation is allocated. }
        clientId: { type: string, description: The client that answers queries for this channel. }
        replacedChannelId: { type: string, description: An abandoned channel of this generation to fence. }
        channel: { type: string, description: The current handle. While it is valid the open needs no directory. }
        location: { type: string, description: The latest location of that channel. }
    Channel:
      type: object
      required: [channel, lastSequence, generation]
      properties:
        channel: { type: string, description: A handle that is valid on every node and across restarts. }
        lastSequence: { type: integer }
        generation: { type: integer }
        location: { type: string }
        channelId: { type: string, description: Names the channel in queries. }
        clientId:
          {
            type: string,
            description: An unused id for tokens of this name. A client that answers queries keeps the first that it gets.,
          }
    Queries:
      type: object
      required: [queries]
      properties:
        queries:
          type: array
          items:
            type: object
            properties: { id: { type: integer }, channelIds: { type: array, items: { type: string } } }
    Send:
      type: object
      required: [channel, firstSequence, bodies]
      properties:
        channel: { type: string }
        location: { type: string, description: The latest that a response had. }
        firstSequence: { type: integer, minimum: 1 }
        bodies: { type: array, minItems: 1, items: { $ref: "#/components/schemas/Value" } }
        sentAtMs:
          description: When the device produced each body, or all of them, in milliseconds since the Unix epoch.
          oneOf: [{ type: number }, { type: array, items: { type: number } }]
        clientId: { type: string, description: The client that gives promises. It needs clockMs and stampsMs. }
        clockMs: { type: integer, description: The client's monotonic clock at the request. }
        stampsMs: { type: array, items: { type: integer }, description: The send time of each body on that clock. }
        blockedMs:
          type: array
          items: { type: integer }
          description: For each body, how long the client has waited for the cluster since the previous one.
    Saved:
      type: object
      required: [lastSequence]
      properties:
        lastSequence: { type: integer, description: The last sequence that the mailbox has saved. }
        location: { type: string, description: Replaces an outdated location of the request. }
        ignoredCount:
          type: integer
          description: The number of leading bodies whose sequences were saved before format 3. Absent if it is 0.
    Error:
      type: object
      required: [error]
      properties:
        error:
          type: object
          required: [code, message, retryable, outcome]
          properties:
            code: { type: string }
            message: { type: string }
            retryable: { type: boolean }
            outcome: { type: string, enum: [notApplied, unknown] }
            lastSequence: { type: integer, description: Only with the codes that start with SEQUENCE. }
            templateVersion: { type: integer, description: Only if opening the channel again creates its mailbox. }
