# Clients are generated from this file, so it keeps to what common generators handle:
# - named schemas, one type for each reply, and no oneOf or allOf;
# - every request's body is required, since one that is left out is sent as null, and has no default in it;
# - additionalProperties only where an object's fields are free, and unevaluatedProperties where they are closed;
# - no schema X beside a NewX, which is X's constructor in Go.
openapi: 3.1.0
info:
  title: Hawser
  version: '1'
  description: A sharded, replicated, signed event log. Every node accepts every request.
servers:
  - url: https://{node}
    variables:
      node: {default: 'localhost:7402', description: A node's HTTPS host and port.}
security:
  - key: []
paths:
  /v1/tenants/{tenant}/streams/{stream}/events:
    post:
      operationId: append
      summary: Append events to a stream, all or nothing.
      parameters:
        - $ref: '#/components/parameters/tenant'
        - $ref: '#/components/parameters/stream'
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/Append'}
      responses:
        '201':
          description: Committed.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Appended'}
        '200':
          description: Every event was already there; this is the first result of the last one.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Appended'}
        default: {$ref: '#/components/responses/Problem'}
    get:
      operationId: read
      summary: Read a page of a stream.
      parameters:
        - $ref: '#/components/parameters/tenant'
        - $ref: '#/components/parameters/stream'
        - $ref: '#/components/parameters/from'
        - $ref: '#/components/parameters/limit'
        - $ref: '#/components/parameters/direction'
        - $ref: '#/components/parameters/token'
      responses:
        '200':
          description: The page.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Page'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/tenants/{tenant}/streams/{stream}/events/{id}:
    get:
      operationId: findEvent
      summary: The stream's event with this id, or 404 with served_by. It is as fresh as a read.
      parameters:
        - $ref: '#/components/parameters/tenant'
        - $ref: '#/components/parameters/stream'
        - $ref: '#/components/parameters/eventId'
        - $ref: '#/components/parameters/token'
      responses:
        '200':
          description: The event.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/StoredEvent'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/tenants/{tenant}/appends:
    post:
      operationId: appendAtomic
      summary: Append to up to 100 streams of one shard, all or nothing. An item without events is only checked.
      parameters:
        - $ref: '#/components/parameters/tenant'
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/Appends'}
      responses:
        '201':
          description: Committed.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/AtomicResult'}
        '200':
          description: A retry; this is the first result.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/AtomicResult'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/tenants/{tenant}/batch:
    post:
      operationId: appendBatch
      summary: Make independent appends. Each is written only after the earlier ones to its stream.
      parameters:
        - $ref: '#/components/parameters/tenant'
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/Appends'}
      responses:
        '200':
          description: A result for each append, in their order. Any of them may be a failure.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/AppendResults'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/tenants/{tenant}/streams:
    get:
      operationId: listStreams
      summary: A page of a tenant's streams, in the order of their names' bytes.
      parameters:
        - $ref: '#/components/parameters/tenant'
        - $ref: '#/components/parameters/prefix'
        - $ref: '#/components/parameters/after'
        - $ref: '#/components/parameters/limit'
      responses:
        '200':
          description: The page.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/StreamList'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/tenants/{tenant}/streams/{stream}:
    delete:
      operationId: eraseStream
      summary: Erase a stream for good. Takes a key that may erase.
      parameters:
        - $ref: '#/components/parameters/tenant'
        - $ref: '#/components/parameters/stream'
      responses:
        '200':
          description: Committed. The events are hidden, and the next purge removes their bytes.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Erased'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/tenants/{tenant}/streams/{stream}/receipt:
    get:
      operationId: receipt
      summary: Proof that one event was committed. Give its version or its id.
      parameters:
        - $ref: '#/components/parameters/tenant'
        - $ref: '#/components/parameters/stream'
        - $ref: '#/components/parameters/version'
        - $ref: '#/components/parameters/id'
      responses:
        '200':
          description: A receipt.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Receipt'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/tenants/{tenant}/streams/{stream}/feed:
    get:
      operationId: streamFeed
      summary: A stream's feed.
      parameters:
        - $ref: '#/components/parameters/tenant'
        - $ref: '#/components/parameters/stream'
        - $ref: '#/components/parameters/cursor'
        - $ref: '#/components/parameters/accept_loss'
        - $ref: '#/components/parameters/start'
        - $ref: '#/components/parameters/type'
        - $ref: '#/components/parameters/limit'
        - $ref: '#/components/parameters/lastEventId'
        - $ref: '#/components/parameters/streamPrefix'
        - $ref: '#/components/parameters/since'
        - $ref: '#/components/parameters/until'
        - $ref: '#/components/parameters/feedToken'
        - $ref: '#/components/parameters/whole_appends'
      responses:
        '200':
          description: A page. An EventSource, which accepts only text/event-stream, gets the feed as it grows.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/FeedPage'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/tenants/{tenant}/feed:
    get:
      operationId: tenantFeed
      summary: A tenant's feed.
      parameters:
        - $ref: '#/components/parameters/tenant'
        - $ref: '#/components/parameters/cursor'
        - $ref: '#/components/parameters/accept_loss'
        - $ref: '#/components/parameters/start'
        - $ref: '#/components/parameters/type'
        - $ref: '#/components/parameters/limit'
        - $ref: '#/components/parameters/lastEventId'
        - $ref: '#/components/parameters/streamPrefix'
        - $ref: '#/components/parameters/since'
        - $ref: '#/components/parameters/until'
        - $ref: '#/components/parameters/feedToken'
        - $ref: '#/components/parameters/whole_appends'
      responses:
        '200':
          description: A page. An EventSource, which accepts only text/event-stream, gets the feed as it grows.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/FeedPage'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/feed:
    get:
      operationId: allTenantsFeed
      summary: Every tenant's feed. Takes a credential for all tenants.
      parameters:
        - $ref: '#/components/parameters/cursor'
        - $ref: '#/components/parameters/accept_loss'
        - $ref: '#/components/parameters/start'
        - $ref: '#/components/parameters/type'
        - $ref: '#/components/parameters/limit'
        - $ref: '#/components/parameters/lastEventId'
        - $ref: '#/components/parameters/streamPrefix'
        - $ref: '#/components/parameters/since'
        - $ref: '#/components/parameters/until'
        - $ref: '#/components/parameters/feedToken'
        - $ref: '#/components/parameters/whole_appends'
      responses:
        '200':
          description: A page. An EventSource, which accepts only text/event-stream, gets the feed as it grows.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/FeedPage'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/tenants/{tenant}/positions/{name}:
    get:
      operationId: loadPosition
      summary: The cursor saved under a name.
      parameters:
        - $ref: '#/components/parameters/tenant'
        - $ref: '#/components/parameters/name'
      responses:
        '200':
          description: The position.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Position'}
        default: {$ref: '#/components/responses/Problem'}
    put:
      operationId: savePosition
      summary: Save a cursor under a name.
      description: Takes only a cursor of the position's own feed. Only a save with expected_version can move it back. To repeat a save without expected_version safely, send one UUID in the header Hawser-Request-Id with every try.
      parameters:
        - $ref: '#/components/parameters/tenant'
        - $ref: '#/components/parameters/name'
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/SavePosition'}
      responses:
        '200':
          description: The position.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Position'}
        default: {$ref: '#/components/responses/Problem'}
    delete:
      operationId: deletePosition
      summary: Free a position's name, and stop its group's workers.
      parameters:
        - $ref: '#/components/parameters/tenant'
        - $ref: '#/components/parameters/name'
      responses:
        '200':
          description: Done.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Deleted'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/tenants/{tenant}/positions/{name}/reset:
    post:
      operationId: resetPosition
      summary: Put a position at start, at cursor, or with accept_loss at a restore's cut.
      parameters:
        - $ref: '#/components/parameters/tenant'
        - $ref: '#/components/parameters/name'
        - $ref: '#/components/parameters/accept_loss'
        - $ref: '#/components/parameters/start'
        - $ref: '#/components/parameters/cursor'
      responses:
        '200':
          description: Done.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Position'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/tenants/{tenant}/usage:
    get:
      operationId: tenantUsage
      summary: How many events and bytes the tenant has appended, and how many are stored.
      parameters:
        - $ref: '#/components/parameters/tenant'
      responses:
        '200':
          description: The totals, which include every append that was acknowledged before the call.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Usage'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/tenants/{tenant}/positions:
    get:
      operationId: listPositions
      summary: A tenant's positions and groups, with their lag.
      parameters:
        - $ref: '#/components/parameters/tenant'
        - $ref: '#/components/parameters/after'
        - $ref: '#/components/parameters/limit'
      responses:
        '200':
          description: Done.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/PositionList'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/tenants/{tenant}/groups/{name}/next:
    post:
      operationId: nextBatch
      summary: Save the ticket's batch, and get this worker's next. With no ticket, join.
      parameters:
        - $ref: '#/components/parameters/tenant'
        - $ref: '#/components/parameters/name'
        - $ref: '#/components/parameters/limit'
        - $ref: '#/components/parameters/wait'
        - $ref: '#/components/parameters/patience'
        - $ref: '#/components/parameters/start'
        - $ref: '#/components/parameters/type'
        - $ref: '#/components/parameters/onlyStream'
        - $ref: '#/components/parameters/all_tenants'
        - $ref: '#/components/parameters/streamPrefix'
        - $ref: '#/components/parameters/since'
        - $ref: '#/components/parameters/until'
        - $ref: '#/components/parameters/feedToken'
        - $ref: '#/components/parameters/whole_appends'
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/Ticket'}
      responses:
        '200':
          description: Done.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Batch'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/tenants/{tenant}/groups/{name}/leave:
    post:
      operationId: leaveGroup
      summary: Save the ticket's batch, and hand over this worker's shards.
      parameters:
        - $ref: '#/components/parameters/tenant'
        - $ref: '#/components/parameters/name'
        - $ref: '#/components/parameters/onlyStream'
        - $ref: '#/components/parameters/all_tenants'
        - $ref: '#/components/parameters/streamPrefix'
        - $ref: '#/components/parameters/since'
        - $ref: '#/components/parameters/until'
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/Ticket'}
      responses:
        '200':
          description: Done.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Departure'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/import:
    post:
      operationId: importEvents
      summary: Store JSON Lines, each stream's in order. It is not atomic, and can be sent again.
      parameters:
        - $ref: '#/components/parameters/ignore'
        - {name: history, in: query, description: 'For a file in parts: new, and then that of the last reply.', schema: {type: string}}
      requestBody:
        required: true
        content:
          text/plain:
            schema: {type: string, description: 'One event a line, with its tenant, stream and id.'}
      responses:
        '200':
          description: Every line is stored.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Imported'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/tenants:
    post:
      operationId: createTenant
      summary: Create a tenant, with a key. Takes a provisioner's key.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/NewTenant'}
      responses:
        '201':
          description: Done.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/CreatedTenant'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/tenants/{tenant}/credentials:
    post:
      operationId: createCredential
      summary: Create another key for a tenant. Takes a provisioner's key.
      parameters:
        - $ref: '#/components/parameters/tenant'
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/NewCredential'}
      responses:
        '201':
          description: Done.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/CreatedCredential'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/tenants/{tenant}/quota:
    put:
      operationId: setQuota
      summary: Limit how fast a tenant may append. Takes a provisioner's key.
      parameters:
        - $ref: '#/components/parameters/tenant'
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: '#/components/schemas/Quota'}
      responses:
        '200':
          description: Done.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Quota'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/tenants/{tenant}/freeze:
    post:
      operationId: freeze
      summary: Refuse a tenant's new events. Takes a provisioner's key.
      parameters:
        - $ref: '#/components/parameters/tenant'
      responses:
        '200':
          description: It holds at every node.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Enforced'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/tenants/{tenant}/unfreeze:
    post:
      operationId: unfreeze
      summary: Let a frozen tenant append again. Takes a provisioner's key.
      parameters:
        - $ref: '#/components/parameters/tenant'
      responses:
        '200':
          description: It holds at every node.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Enforced'}
        default: {$ref: '#/components/responses/Problem'}
  /v1/credentials/{credential}/revoke:
    post:
      operationId: revokeCredential
      summary: Revoke a tenant's key. Takes a provisioner's key.
      parameters:
        - $ref: '#/components/parameters/credential'
      responses:
        '200':
          description: It holds at every node.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/Enforced'}
        default: {$ref: '#/components/responses/Problem'}
  /metrics:
    get:
      operationId: metrics
      summary: This node's metrics.
      security: []
      responses:
        '200':
          description: Prometheus text.
          content:
            text/plain:
              schema: {type: string}
        default: {$ref: '#/components/responses/Problem'}
  /v1/nodes:
    get:
      operationId: listNodes
      summary: The HTTPS addresses of the current nodes. Takes any valid key; 503 from a node that cannot show its list to be current.
      responses:
        '200':
          description: Every node that has not been removed, by id. It does not say which are running.
          content:
            application/json:
              schema: {$ref: '#/components/schemas/NodeAddresses'}
        default: {$ref: '#/components/responses/Problem'}
  /healthz:
    get:
      operationId: health
      summary: Whether the node is alive.
      security: []
      responses:
        '200':
          description: Alive.
          content:
            text/plain:
              schema: {type: string}
        default: {$ref: '#/components/responses/Problem'}
  /readyz:
    get:
      operationId: readiness
      summary: Whether the node has caught up; 503 if not.
      security: []
      responses:
        '200':
          description: Ready.
          content:
            text/plain:
              schema: {type: string}
        default: {$ref: '#/components/responses/Problem'}
  /status:
    get:
      operationId: statusPage
      summary: The cluster's status page. Takes an admin or monitor key.
      security: [{key: []}, {keyAsPassword: []}]
      parameters:
        - $ref: '#/components/parameters/view'
      responses:
        '200':
          description: The page.
          content:
            text/html:
              schema: {type: string}
        default: {$ref: '#/components/responses/Problem'}
components:
  securitySchemes:
    key: {type: http, scheme: bearer}
    keyAsPassword: {type: http, scheme: basic, description: 'For browsers: any user name, and the key as the password.'}
  parameters:
    version: {name: version, in: query, description: An event's version., schema: {type: integer, format: int64, minimum: 1}}
    id: {name: id, in: query, description: An event's id., schema: {type: string}}
    eventId: {name: id, in: path, required: true, schema: {$ref: '#/components/schemas/Name'}}
    tenant: {name: tenant, in: path, required: true, schema: {$ref: '#/components/schemas/Name'}}
    stream: {name: stream, in: path, required: true, schema: {$ref: '#/components/schemas/Name'}}
    credential: {name: credential, in: path, required: true, schema: {type: string, pattern: '^[0-9a-f]{16}$'}}
    name: {name: name, in: path, required: true, schema: {type: string, minLength: 1, maxLength: 239, description: At most 239 bytes of UTF-8.}}
    from: {name: from, in: query, description: The first version to return. Backward from 0 is an empty page., schema: {$ref: '#/components/schemas/Version'}}
    limit: {name: limit, in: query, description: More than 1000 counts as 1000., schema: {type: integer, minimum: 1, default: 100}}
    ignore: {name: ignore, in: query, description: 'Other fields that the lines have, separated by commas.', schema: {type: string}}
    prefix: {name: prefix, in: query, description: Only the names that start with this., schema: {type: string}}
    after: {name: after, in: query, description: Only the names after this one., schema: {type: string}}
    direction: {name: direction, in: query, schema: {type: string, enum: [forward, backward], default: forward}}
    token: {name: token, in: query, description: Without one the read is linearizable., schema: {type: string, minLength: 1}}
    cursor: {name: cursor, in: query, description: Without one the feed starts at its first event., schema: {type: string}}
    accept_loss: {name: accept_loss, in: query, description: 'If a restore lost the cursor, go on from the cut.', schema: {type: boolean, default: false}}
    start: {name: start, in: query, description: Where to begin with no cursor or saved position., schema: {type: string, enum: [beginning, end]}}
    type: {name: type, in: query, description: Only events of these types., schema: {type: array, items: {type: string, minLength: 1}}}
    streamPrefix: {name: prefix, in: query, description: Only streams whose names start with this., schema: {type: string}}
    since: {name: since, in: query, description: Only events that occurred at or after this time., schema: {type: string, format: date-time}}
    until: {name: until, in: query, description: Only events that occurred before this time., schema: {type: string, format: date-time}}
    feedToken: {name: token, in: query, description: 'A commit token. The feed goes at least as far as that append, or is refused.', schema: {type: string, minLength: 1}}
    whole_appends: {name: whole_appends, in: query, description: Go past the limit rather than end inside an append., schema: {type: boolean}}
    wait: {name: wait, in: query, description: Seconds to wait for an event. More than 30 counts as 30., schema: {type: integer, minimum: 0, default: 5}}
    patience: {name: patience, in: query, description: Seconds that an event may wait for this worker., schema: {type: integer, minimum: 2, maximum: 3600, default: 4}}
    onlyStream: {name: stream, in: query, description: Share this stream's feed., schema: {$ref: '#/components/schemas/Name'}}
    all_tenants: {name: all_tenants, in: query, description: Share every tenant's feed., schema: {type: boolean, default: false}}
    view: {name: view, in: query, description: Show every node., schema: {type: string, enum: [nodes]}}
    lastEventId: {name: Last-Event-ID, in: header, description: 'For server-sent events, replaces cursor.', schema: {type: string}}
  responses:
    Problem:
      description: A refusal. Only 504, or one that names a line, may have written anything.
      content:
        application/problem+json:
          schema: {$ref: '#/components/schemas/Problem'}
  schemas:
    Name: {type: string, minLength: 1, maxLength: 256, description: At most 256 bytes of UTF-8.}
    Version: {type: integer, format: int64, minimum: 0}
    Append:
      type: object
      required: [events]
      unevaluatedProperties: false
      properties:
        expected_version: {$ref: '#/components/schemas/Version'}
        events: {type: array, minItems: 1, maxItems: 1000, items: {$ref: '#/components/schemas/NewEvent'}}
    Appends:
      type: object
      required: [appends]
      unevaluatedProperties: false
      properties:
        appends: {type: array, minItems: 1, maxItems: 1000, items: {$ref: '#/components/schemas/StreamAppend'}}
    StreamAppend:
      type: object
      required: [stream]
      unevaluatedProperties: false
      properties:
        stream: {$ref: '#/components/schemas/Name'}
        expected_version: {$ref: '#/components/schemas/Version'}
        events: {type: array, maxItems: 1000, items: {$ref: '#/components/schemas/NewEvent'}}
    AtomicResult:
      type: object
      required: [versions, token, duplicate]
      properties:
        versions: {type: array, items: {$ref: '#/components/schemas/Version'}, description: Each item's stream's version after the append.}
        token: {type: string}
        duplicate: {type: boolean}
    Conflict:
      type: object
      required: [stream, current_version]
      properties:
        stream: {type: string}
        current_version: {$ref: '#/components/schemas/Version'}
    AppendResults:
      type: object
      required: [results]
      properties:
        results: {type: array, items: {$ref: '#/components/schemas/AppendResult'}}
    AppendResult:
      type: object
      required: [status]
      description: The status of a single append, with the fields of Appended if that is 200 or 201, and otherwise those of Problem.
      properties:
        status: {type: integer}
        version: {$ref: '#/components/schemas/Version'}
        token: {type: string}
        duplicate: {type: boolean}
        written: {type: integer, minimum: 0}
        title: {type: string}
        code: {type: string}
        detail: {type: string}
        current_version: {$ref: '#/components/schemas/Version'}
    NewEvent:
      type: object
      description: It has data or data_text, or else data_base64.
      unevaluatedProperties: false
      properties:
        id: {$ref: '#/components/schemas/Name'}
        type: {type: string, maxLength: 256}
        data: {description: Any JSON value. It comes back byte for byte.}
        data_base64: {type: string, contentEncoding: base64}
        data_text: {type: string, description: 'The text of data, to keep the white space around it.'}
        metadata_text: {type: string, description: 'The same for metadata.'}
        metadata:
          type: object
          additionalProperties: true
          description: Up to 16 KiB. It is signed and comes back byte for byte, but is not compared when an id repeats.
        occurred_at:
          type: string
          format: date-time
          description: When it happened. It is signed, but is not compared when an id repeats.
    Appended:
      type: object
      required: [version, token, duplicate, written]
      properties:
        version: {$ref: '#/components/schemas/Version'}
        token: {type: string}
        duplicate: {type: boolean}
        written: {type: integer, minimum: 0, description: How many of the events this request added.}
    StoredEvent:
      type: object
      required: [version, id, type, time]
      description: It has exactly one of data and data_base64.
      properties:
        tenant: {type: string, description: In feeds only.}
        stream: {type: string, description: In feeds only.}
        ends_append: {type: boolean, description: In feeds only. Whether this is the last event of its append that the feed carries.}
        version: {$ref: '#/components/schemas/Version'}
        id: {type: string}
        type: {type: string}
        time: {type: string, format: date-time, description: When it was appended.}
        occurred_at: {type: string, format: date-time, description: 'The time that its writer gave, in UTC, or else the same as time.'}
        data: {description: The JSON value as it was sent.}
        data_base64: {type: string, contentEncoding: base64}
        metadata: {type: object, additionalProperties: true, description: As it was first sent. Absent if the event has none.}
        metadata_base64:
          type: string
          contentEncoding: base64
          description: In place of metadata, if a client of the binary port stored something that is no JSON object.
    Page:
      type: object
      required: [events, next, head, token, served_by]
      properties:
        events: {type: array, items: {$ref: '#/components/schemas/StoredEvent'}}
        next: {type: [integer, 'null'], format: int64}
        head: {$ref: '#/components/schemas/Version'}
        first_kept: {$ref: '#/components/schemas/Version'}
        token: {type: string}
        served_by: {type: integer}
    Receipt:
      type: object
      required: [format, tenant, stream, version, time_ms, id, type, json, proof]
      description: As formats.md defines it. It verifies only with exactly these names and values, and without the fields that it lacks.
      properties:
        format: {type: string}
        tenant: {type: string}
        stream: {type: string}
        version: {$ref: '#/components/schemas/Version'}
        time_ms: {type: integer, format: int64}
        id: {type: string}
        type: {type: string}
        json: {type: boolean}
        data_text: {type: string}
        data_base64: {type: string}
        metadata_text: {type: string}
        metadata_base64: {type: string}
        occurred_at: {type: string, description: 'Not a date-time, since a generator might write that in another way.'}
        proof: {type: string}
    StreamList:
      type: object
      required: [streams, next]
      properties:
        streams:
          type: array
          items: {$ref: '#/components/schemas/StreamHead'}
        next: {type: [string, 'null'], description: What to pass as after. Null on the last page.}
    FeedPage:
      type: object
      required: [events, cursor, more]
      properties:
        events: {type: array, items: {$ref: '#/components/schemas/StoredEvent'}}
        cursor: {type: string}
        more: {type: boolean}
        gaps: {type: array, items: {$ref: '#/components/schemas/Gap'}, description: Absent unless removed events were passed over.}
    Gap:
      type: object
      required: [tenant, stream, reason]
      properties:
        tenant: {type: string}
        stream: {type: [string, 'null'], description: Null if it may cover several.}
        reason: {type: string, x-extensible-enum: [expired, erased, deleted]}
    Erased:
      type: object
      required: [token, had_events, duplicate]
      properties:
        token: {type: string}
        had_events: {type: boolean, description: 'False if the stream was empty, or erased already.'}
        duplicate: {type: boolean, description: Whether the stream was erased already.}
    SavePosition:
      type: object
      required: [cursor]
      unevaluatedProperties: false
      properties:
        cursor: {type: string}
        expected_version: {$ref: '#/components/schemas/Version'}
    Position:
      type: object
      required: [cursor, version]
      properties:
        cursor: {type: [string, 'null']}
        version: {$ref: '#/components/schemas/Version'}
    Deleted:
      type: object
      required: [deleted]
      properties:
        deleted: {type: boolean, description: Whether the name held a position.}
    PositionList:
      type: object
      required: [positions, next]
      properties:
        positions:
          type: array
          items: {$ref: '#/components/schemas/PositionStatus'}
        next: {type: [string, 'null'], description: What to pass as after. Null on the last page.}
    Ticket:
      type: object
      unevaluatedProperties: false
      properties:
        ticket: {type: [string, 'null']}
    Batch:
      type: object
      required: [events, ticket, fenced, shards, trouble]
      properties:
        events: {type: array, items: {$ref: '#/components/schemas/StoredEvent'}}
        gaps: {type: array, items: {$ref: '#/components/schemas/Gap'}, description: Absent unless removed events were passed over.}
        ticket: {type: string, description: Send it once these events are handled.}
        fenced: {type: boolean, description: Whether the batch before was not saved.}
        shards: {type: array, items: {type: integer}}
        trouble: {type: [string, 'null'], description: Why a shard could not be read.}
    Departure:
      type: object
      properties:
        fenced: {type: boolean, description: Whether the ticket's batch was not saved. Nodes of earlier releases leave it out.}
    NewTenant:
      type: object
      required: [name]
      unevaluatedProperties: false
      properties:
        name: {$ref: '#/components/schemas/Name'}
        request_id:
          type: string
          minLength: 16
          maxLength: 256
          description: Random for each signup. A repeat of the request that made the tenant then gets another key to it.
        shards: {type: integer, minimum: 1, maximum: 256, description: 1 if left out.}
        key_delimiter: {type: string, pattern: '^[!-~]$', description: Streams whose names agree up to the first of this character share a shard.}
        quota: {type: integer, format: int64, minimum: 0, description: Bytes a second. There is no limit if it is 0 or left out.}
    CreatedTenant:
      type: object
      required: [tenant, shards, credential, key]
      properties:
        credential: {type: string, description: The id by which its key is revoked.}
        key: {type: string, description: Shown only once.}
        tenant: {type: string}
        shards: {type: array, items: {type: integer}}
    NewCredential:
      type: object
      unevaluatedProperties: false
      properties:
        access: {type: string, enum: [read, write, read_write, consume], description: read_write if left out.}
        label: {type: string, maxLength: 256}
        expires_in: {type: integer, format: int64, minimum: 1, description: 'Seconds, up to ten years. Left out, the key never expires.'}
    CreatedCredential:
      type: object
      required: [credential, key]
      properties:
        credential: {type: string, description: The id by which it is revoked.}
        key: {type: string, description: Shown only once.}
        expires_at: {type: string, format: date-time, description: Absent if the key never expires.}
    Quota:
      type: object
      required: [quota]
      unevaluatedProperties: false
      properties:
        quota: {type: integer, format: int64, minimum: 0, description: 'Bytes a second, or 0 for no limit.'}
    Enforced:
      type: object
      required: [unconfirmed]
      properties:
        unconfirmed: {type: array, items: {type: integer}, description: 'Nodes that did not answer, and so have stopped serving.'}
    Imported:
      type: object
      required: [events, written, skipped]
      properties:
        events: {type: integer}
        written: {type: integer}
        skipped: {type: integer}
        history: {type: string, description: 'For the next part. Absent unless the request had one.'}
        position_saves: {type: integer, description: "An export's saves of positions, which were left out. Absent if none."}
    NodeAddress:
      type: object
      required: [id, http, zone, state]
      properties:
        id: {type: integer}
        http: {type: string, examples: ['https://db7.example.net:7402']}
        zone: {type: string}
        state: {type: string, enum: [active, draining, absent]}
    NodeAddresses:
      type: object
      required: [nodes, directory_version]
      properties:
        nodes:
          type: array
          items: {$ref: '#/components/schemas/NodeAddress'}
        directory_version: {type: integer, format: int64, description: 'Of two lists, the one with the higher number is the newer.'}
    StreamHead:
      type: object
      required: [name, version]
      properties:
        name: {$ref: '#/components/schemas/Name'}
        version: {$ref: '#/components/schemas/Version'}
        erased: {type: boolean, description: 'Present only for an erased stream, whose version is 0.'}
    Usage:
      type: object
      required: [events_appended, bytes_appended, events_stored, bytes_stored]
      description: Bytes are those of the events' data and metadata.
      properties:
        events_appended: {type: integer, format: int64}
        bytes_appended: {type: integer, format: int64}
        events_stored: {type: integer, format: int64}
        bytes_stored: {type: integer, format: int64}
    PositionStatus:
      type: object
      required: [name, cursor, version, stream, all_tenants, lag, lag_capped, oldest_unread, workers]
      properties:
        name: {$ref: '#/components/schemas/Name'}
        cursor: {type: string}
        version: {$ref: '#/components/schemas/Version'}
        stream: {type: [string, 'null']}
        all_tenants: {type: boolean}
        prefix: {type: [string, 'null']}
        since: {type: [string, 'null'], format: date-time}
        until: {type: [string, 'null'], format: date-time}
        lag: {type: [integer, 'null'], format: int64, description: Events not passed. Null if the feed refuses the key or the cursor.}
        lag_capped: {type: boolean, description: Whether the count stopped early.}
        oldest_unread: {type: [string, 'null'], format: date-time}
        workers: {type: array, items: {type: integer}, description: How many shards each worker holds.}
    Problem:
      type: object
      required: [title, status, code, detail]
      properties:
        title: {type: string}
        status: {type: integer}
        code:
          type: string
          description: A later release may add codes.
          x-extensible-enum:
            [bad_request, bad_token, unauthenticated, forbidden, not_found, method_not_allowed, version_conflict,
             id_conflict, frozen, refused, lost_in_restore, skipped, too_large, not_created, overloaded, unavailable, behind,
             disk_full, outcome_unknown, erased, held]
        detail: {type: string}
        current_version: {$ref: '#/components/schemas/Version'}
        conflicts: {type: array, items: {$ref: '#/components/schemas/Conflict'}, description: Every failed check of an atomic append.}
        first_kept: {$ref: '#/components/schemas/Version'}
        served_by: {type: integer, description: 'The node that found no event with that id.'}
        history: {type: integer, format: int64, description: 'The shard''s, if an append''s header Hawser-History named another.'}
        line: {type: integer, description: The line at which an import stopped.}
