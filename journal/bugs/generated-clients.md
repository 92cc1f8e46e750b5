# Generated clients did not work

`openapi.yaml` was valid, and was tested against a node's replies, but no client had been generated from it. Two faults were known. Making
every call through four generated clients found the rest.

| Fault | Mended by |
|---|---|
| Java names every type of reply in `Accept`, which was matched as a substring, so a feed never ended. | Weights, as in RFC 9110. A tie gets the page. |
| `openapi-typescript` takes a plain `object` for an empty one. | `additionalProperties: true` on metadata and receipts |
| It typed a feed's page as `string \| FeedPage`. | Server-sent events are described in words only. |
| Go's constructor for `Event` is `NewEvent`, which was also a schema, so the client did not compile. | `StoredEvent`, `CreatedTenant`, `CreatedCredential` |
| `typescript-fetch` takes `additionalProperties: false` for true, and sent `dataBase64` beside `data_base64`. | `unevaluatedProperties: false`, which means the same here |
| Java sends `"data": null` beside `data_base64`. | The node takes that as a binary event. |
| Java and Go send an optional body that is left out as `null`. | Every body is described as required. Taking `null` for no body would hide a lost ticket. |

The list of error codes is no longer a closed `enum`, so that a new code cannot break an old client's parser. No Python client was run.
