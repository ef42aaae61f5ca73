openapi: 3.0.3
info:
  title: Shardline
  version: "1"
  description: Exact chart samples of large time series. reference/http-api.md has the rules and limits.
  license: {name: Apache-2.0}
servers:
  - url: http://127.0.0.1:8400
security: [{}, {bearer: []}, {basic: []}, {password: []}]

paths:
  /api/v2/write:
    post:
      operationId: writeLines
      summary: Write Influx line protocol
      parameters:
        - {name: bucket, in: query, description: DB or DB/POLICY; becomes the labels _db and _rp., schema: {type: string}}
        - {name: org, in: query, description: Ignored., schema: {type: string}}
        - $ref: "#/components/parameters/precision"
        - $ref: "#/components/parameters/strings"
        - $ref: "#/components/parameters/gzip"
      requestBody: {$ref: "#/components/requestBodies/Lines"}
      responses: &written
        "204": {$ref: "#/components/responses/Written"}
        "400": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/TryAgain"}
        default: {$ref: "#/components/responses/Error"}
  /write:
    post:
      operationId: writeLinesV1
      summary: Write Influx line protocol, at Influx 1's path
      parameters:
        - $ref: "#/components/parameters/db"
        - $ref: "#/components/parameters/rp"
        - $ref: "#/components/parameters/precision"
        - $ref: "#/components/parameters/strings"
        - $ref: "#/components/parameters/gzip"
      requestBody: {$ref: "#/components/requestBodies/Lines"}
      responses: *written
  /api/v3/write_lp:
    post:
      operationId: writeLinesV3
      summary: Write Influx line protocol, at Influx 3's path
      parameters:
        - $ref: "#/components/parameters/db"
        - {name: precision, in: query, schema: {type: string, enum: [auto, nanosecond, microsecond, millisecond, second], default: auto}}
        - {name: accept_partial, in: query, schema: {type: boolean, default: true}}
        - $ref: "#/components/parameters/strings"
        - $ref: "#/components/parameters/gzip"
      requestBody: {$ref: "#/components/requestBodies/Lines"}
      responses: *written
  /api/v1/write:
    post:
      operationId: writeRemote
      summary: Prometheus remote write 1.0 or 2.0
      parameters:
        - $ref: "#/components/parameters/db"
        - $ref: "#/components/parameters/rp"
        - {name: Content-Encoding, in: header, schema: {type: string, enum: [snappy]}}
      requestBody:
        required: true
        content:
          application/x-protobuf: &binary {schema: {type: string, format: binary}}
          application/x-protobuf;proto=io.prometheus.write.v2.Request: *binary
      responses: *written
  /api/v1/bulk:
    post:
      operationId: writeBulk
      summary: Write an Arrow stream of any length, with the columns name, labels, t and v
      parameters:
        - {name: baton, in: query, description: The number of the baton. The answer is 409 if that has passed on., schema: {type: string}}
        - $ref: "#/components/parameters/db"
        - $ref: "#/components/parameters/rp"
        - $ref: "#/components/parameters/gzip"
      requestBody:
        required: true
        content: {application/vnd.apache.arrow.stream: *binary}
      responses: *written

  /api/v1/chart:
    post:
      operationId: chart
      summary: Sample series at one snapshot
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/ChartRequest"}
            example: {series: ['power{site="north"}'], start: now-1h, end: now, points: 1500}
      responses:
        "200":
          description: The whole answer.
          headers:
            Server-Timing: {schema: {type: string}}
            X-Shardline-Snapshot: {schema: {type: string}}
            X-Shardline-Raw-Points: &count {schema: {type: integer, format: int64}}
            X-Shardline-Points: *count
            X-Shardline-Patched: *count
            X-Shardline-Rounds: *count
            X-Shardline-Requests: *count
            X-Shardline-Nodes: *count
            X-Shardline-Hedges: *count
            X-Shardline-Moved-Bytes: *count
            X-Shardline-Reserved-Bytes: *count
          content:
            application/json: {schema: {$ref: "#/components/schemas/Chart"}}
            application/vnd.shardline.chart: *binary
            application/vnd.apache.arrow.stream: *binary
        "503": {$ref: "#/components/responses/TryAgain"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/aggregate:
    post:
      operationId: aggregate
      summary: Work out exact functions of each window of series, at one snapshot
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/AggregateRequest"}
            example: {series: [power], start: now-1d, every: 10m, functions: [count, mean, max]}
      responses:
        "200":
          description: The whole answer.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Aggregates"}}
            application/vnd.apache.arrow.stream: *binary
        "503": {$ref: "#/components/responses/TryAgain"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/states:
    post:
      operationId: states
      summary: Find when each value held, or for how long in each window
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/StatesRequest"}
            example: {series: [mode], start: now-1d, end: now, min_length: 10s}
      responses:
        "200":
          description: The whole answer.
          content:
            application/json: {schema: {$ref: "#/components/schemas/States"}}
            application/vnd.apache.arrow.stream: *binary
        "503": {$ref: "#/components/responses/TryAgain"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/export:
    post:
      operationId: export
      summary: Stream raw points at one snapshot
      parameters:
        - {name: after, in: query, description: "The last point of an export that broke off, as JSON with name, labels and t.", schema: {type: string}}
        - {name: types, in: query, description: Add the column type., schema: {type: boolean}}
        - {name: type, in: query, description: "As in the body. With types, stale brings only stale markers.", schema: {type: string, enum: [number, text, all, stale]}}
        - {name: renew, in: query, description: Only keep the snapshot for another 30 s., schema: {type: boolean}}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ExportRequest"}}}
      responses:
        "200":
          description: The points. A failure breaks the connection before the end-of-stream marker.
          headers: {X-Shardline-Snapshot: {schema: {type: string}}}
          content: {application/vnd.apache.arrow.stream: *binary}
        "204": {description: The snapshot is renewed.}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/table/{name}:
    parameters:
      - name: name
        in: path
        required: true
        schema: {type: string, enum: [chart.csv, chart.arrows, aggregate.csv, aggregate.arrows, states.csv, states.arrows, export.csv, export.arrows]}
      - {name: wide, in: query, description: Give an aggregate a row for each device and window., schema: {type: boolean}}
      - {name: zone, in: query, description: That of the times in CSV., schema: {type: string, default: UTC}}
      - {name: label, in: query, description: These get columns even if no series has them., schema: {type: array, items: {type: string}}}
      - {name: field, in: query, description: "So do these, in a wide table.", schema: {type: array, items: {type: string}}}
      - {name: text_columns, in: query, description: "So do those of text, in a wide table.", schema: {type: boolean}}
    get:
      operationId: getTable
      summary: Get an answer as a plain table
      parameters:
        - {name: members, in: query, description: "Those of the request's body, such as series and start.", schema: {type: object, additionalProperties: true}}
      responses: &table
        "200":
          description: A row for each point, window or span, and a column for each label.
          content: {text/csv: *binary, application/vnd.apache.arrow.stream: *binary}
        "503": {$ref: "#/components/responses/TryAgain"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: postTable
      summary: The same, with the request's usual body
      requestBody: {required: true, content: {application/json: {schema: {type: object}}}}
      responses: *table
  /api/v1/series:
    get:
      operationId: listSeries
      summary: List series
      parameters: &lookup
        - {name: match, in: query, description: Selectors. The default is all series., schema: {type: array, items: {type: string}}}
        - {name: start, in: query, schema: {type: string}}
        - {name: end, in: query, schema: {type: string}}
        - {name: snapshot, in: query, schema: {type: string}}
        - {name: timeout, in: query, schema: {type: string, default: 5s}}
        - {name: within, in: query, description: A selector that the series must match too., schema: {type: string}}
        - {name: held, in: query, description: Also series whose last value has outlasted its point., schema: {type: boolean, default: false}}
        - {name: after, in: query, description: "For a label's values, the last of a truncated list. For devices, the last one as JSON.", schema: {type: string}}
        - {name: type, in: query, schema: {type: string, enum: [number, text, all], default: all}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 100000, default: 10000}}
      responses:
        "200":
          description: The series, sorted by name and then labels.
          content:
            application/json:
              schema:
                allOf:
                  - $ref: "#/components/schemas/Listing"
                  - {type: object, required: [series], properties: {series: {type: array, items: {$ref: "#/components/schemas/Series"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/devices:
    get:
      operationId: listDevices
      summary: List the devices that have a matching series
      parameters: *lookup
      responses:
        "200":
          description: The labels of each, sorted.
          content:
            application/json:
              schema:
                allOf:
                  - $ref: "#/components/schemas/Listing"
                  - {type: object, required: [devices], properties: {devices: {type: array, items: {type: object, additionalProperties: {type: string}}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/schema:
    get:
      operationId: listSchema
      summary: List each measurement's labels and fields
      parameters: *lookup
      responses:
        "200":
          description: One item for each _db, _rp and _measurement, of which an absent one is empty. The list is never truncated.
          content:
            application/json:
              schema:
                type: object
                required: [snapshot, measurements]
                properties:
                  snapshot: {type: string}
                  measurements:
                    type: array
                    items:
                      type: object
                      properties:
                        database: {type: string}
                        policy: {type: string}
                        name: {type: string}
                        labels: {type: array, items: {type: string}}
                        numbers: {type: array, items: {type: string}}
                        text: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/fields:
    get:
      operationId: listFields
      summary: List the stored holds and units
      description: With match or within, or a token that reads only some series, only the fields that have such a series come.
      parameters:
        - {name: match, in: query, schema: {type: array, items: {type: string}}}
        - {name: within, in: query, schema: {type: string}}
        - {name: snapshot, in: query, schema: {type: string}}
        - {name: timeout, in: query, schema: {type: string, default: 5s}}
      responses:
        "200":
          description: The fields, sorted by name.
          content: {application/json: {schema: {$ref: "#/components/schemas/Fields"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/gateways:
    get:
      operationId: listGateways
      summary: List the nodes that reads should go to in a large cluster
      responses:
        "200":
          description: This node's address, the gateways' with the best first, and how many to begin with. A cluster of up to 64 nodes lists none.
          content:
            application/json:
              schema:
                type: object
                required: [self, gateways, first]
                properties: {self: {type: string}, gateways: {type: array, items: {type: string}}, first: {type: integer}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/labels:
    get:
      operationId: listLabels
      summary: List the label names of the matching series
      parameters: *lookup
      responses:
        "200":
          description: The names, sorted.
          content:
            application/json:
              schema:
                allOf:
                  - $ref: "#/components/schemas/Listing"
                  - {type: object, required: [labels], properties: {labels: {type: array, items: {type: string}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/labels/{name}/values:
    parameters:
      - {name: name, in: path, required: true, description: "A label, or __name__.", schema: {type: string}}
    get:
      operationId: listValues
      summary: List a label's values among the matching series
      parameters: *lookup
      responses:
        "200": &values
          description: The values, sorted.
          content:
            application/json:
              schema:
                allOf:
                  - $ref: "#/components/schemas/Listing"
                  - {type: object, required: [values], properties: {values: {type: array, items: {type: string}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/values:
    parameters:
      - {name: label, in: query, required: true, description: "A label, or __name__.", schema: {type: string}}
    get:
      operationId: listValuesByParameter
      summary: The same, also for a label that a path cannot hold, such as ".."
      parameters: *lookup
      responses:
        "200": *values
        default: {$ref: "#/components/responses/Error"}
  /query:
    get:
      operationId: influxQL
      summary: Run the InfluxQL subset that Grafana sends. POST takes the same fields as a form.
      parameters:
        - {name: q, in: query, required: true, schema: {type: string}}
        - {name: db, in: query, schema: {type: string}}
        - {name: epoch, in: query, schema: {type: string}}
      responses:
        default:
          description: Results or an error, in Influx 1's form.
          content: {application/json: {schema: {type: object}}}

  /api/v1/admin/seal:
    post:
      operationId: seal
      summary: Move every point acknowledged so far into sealed slices
      responses:
        "204": {description: Sealed.}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/admin/delete:
    post:
      operationId: delete
      summary: Delete the points of some series in a range, or count them
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/DeleteRequest"}}}
      responses:
        "200":
          description: What was deleted. As NDJSON, a line a second; the last has no progress, and may be an Error.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Deleted"}}
            application/x-ndjson: {schema: {$ref: "#/components/schemas/Deleted"}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/admin/replace:
    post:
      operationId: replace
      summary: Put the series of an Arrow stream in place of stored points, all at once for each device
      parameters:
        - {name: dry_run, in: query, description: Only count what would go., schema: {type: boolean}}
        - {name: start, in: query, description: "With end, the range that each series loses. The default is from its first new point to its last.", schema: {type: string}}
        - {name: end, in: query, schema: {type: string}}
        - {name: unchanged_since, in: query, description: "A snapshot. No point that was stored after it is erased, and none that was deleted after it comes back.", schema: {type: string}}
        - {name: same_points, in: query, description: "The points are those of that snapshot, so spared values stay.", schema: {type: boolean}}
        - {name: baton, in: query, description: The number of the baton that the sender has., schema: {type: string}}
        - {name: reason, in: query, description: For the audit trail., schema: {type: string}}
        - $ref: "#/components/parameters/gzip"
      requestBody:
        required: true
        content: {application/vnd.apache.arrow.stream: *binary}
      responses:
        "200":
          description: The counts of the new points, and in a dry run of the old.
          content:
            application/json:
              schema:
                type: object
                required: [series, points, too_old]
                properties: {series: &total {type: integer, format: int64}, points: *total, too_old: *total, old_series: *total, old_points: *total, old_spared: *total}
        "409":
          description: Some devices were left alone because of unchanged_since.
          content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/admin/baton:
    post:
      operationId: baton
      summary: Have deletes and replacements wait for one step of a rename
      parameters:
        - {name: take, in: query, description: "A random number above zero, the same in a repeated request.", schema: {type: string}}
        - {name: renew, in: query, description: The baton's number. It may be taken away after 10 s with no renewal., schema: {type: string}}
        - {name: return, in: query, description: The baton's number., schema: {type: string}}
      responses:
        "200":
          description: It is taken. Unless clear is true, earlier deletes are still going on, so return it and try again.
          content:
            application/json:
              schema: {type: object, required: [baton, clear], properties: {baton: {type: string}, clear: {type: boolean}}}
        "204": {description: "It is renewed or returned, or has passed on."}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/admin/move-spared:
    post:
      operationId: moveSpared
      summary: Give the values that retention has spared another name or other labels, in a step of a rename
      parameters:
        - {name: baton, in: query, description: "The baton's number, which only a dry run may lack.", schema: {type: string}}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [series]
              properties:
                series: {type: array, minItems: 1, items: {type: string}, description: Selectors.}
                devices: {type: array, items: {type: object, additionalProperties: {type: string}}, description: "If given, only series with exactly such labels count."}
                start: {$ref: "#/components/schemas/Time"}
                end: {$ref: "#/components/schemas/Time"}
                name: {type: string}
                labels: {type: object, additionalProperties: {type: string}, description: An empty value removes the label.}
                due_by: {type: integer, format: int64, description: Also take the values that will be spared once the cut-offs count back from this time.}
                dry_run: {type: boolean, description: Only list the values.}
                ahead: {type: boolean, description: "Move none, and only give the new series the spans in which the old have lost points. It comes before a step's points."}
      responses:
        "200":
          description: So many values, whose own times lie in the range, have moved.
          content:
            application/json:
              schema:
                type: object
                required: [values]
                properties:
                  values: {type: integer}
                  spared: {type: array, items: {type: object}, description: "In a dry run, each value's name, labels, type, t, v or text, and the first time at which its series has lost a point."}
                  waiting: {type: string, description: "With ahead, a series whose due points wait for their statistics. Nothing was changed."}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/admin/fields:
    post:
      operationId: changeFields
      summary: Store the holds and units of some fields, all at once
      description: A hold or a unit that is left out stays as it is, and an empty one is unset.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [fields]
              properties:
                fields: {type: array, minItems: 1, items: {$ref: "#/components/schemas/Field"}}
                "yes": {type: boolean, description: "End a hold of forever, though retention then deletes the values that it spared."}
      responses:
        "200":
          description: Those fields, as they now are.
          content: {application/json: {schema: {$ref: "#/components/schemas/Fields"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/admin/device-labels:
    get:
      operationId: listDeviceLabels
      summary: List the labels that name devices
      responses: &deviceLabels
        "200":
          description: All of them, sorted.
          content:
            application/json:
              schema: {type: object, required: [labels], properties: {labels: {type: array, items: {type: string}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: changeDeviceLabels
      summary: Add to the labels that name devices, or remove some
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                add: {type: array, items: {type: string}}
                remove: {type: array, items: {type: string}}
      responses: *deviceLabels
  /api/v1/admin/top:
    get:
      operationId: top
      summary: The running queries, and the last minutes' clients, of all nodes that answer
      responses:
        "200": {description: The cluster's activity., content: {application/json: {schema: {$ref: "#/components/schemas/Top"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/admin/tokens:
    get:
      operationId: listGrants
      summary: List the named tokens and the groups
      responses:
        "200":
          description: Their names and scopes.
          content: {application/json: {schema: {$ref: "#/components/schemas/Grants"}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: createToken
      summary: Create a named token
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/NewToken"}}}
      responses:
        "200":
          description: The token, which cannot be read again.
          content: {application/json: {schema: {type: object, required: [token], properties: {token: {type: string}}}}}
        "409":
          description: The name is taken.
          content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/admin/tokens/resume:
    post:
      operationId: resumeTokens
      summary: Let the tokens and groups work again that an override has suspended
      requestBody:
        required: true
        content: {application/json: {schema: {type: object}}}
      responses:
        "200":
          description: Every node takes them.
          content: {application/json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/admin/groups:
    post:
      operationId: setGroup
      summary: Give a scope to a group of the identity provider
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Grant"}}}
      responses:
        "200":
          description: The request again.
          content: {application/json: {schema: {$ref: "#/components/schemas/Grant"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/admin/revoke:
    post:
      operationId: revoke
      summary: Take back a token, or a group's scope
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Revocation"}}}
      responses:
        "200":
          description: No node takes it any more.
          content: {application/json: {schema: {$ref: "#/components/schemas/Revocation"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/admin/audit:
    get:
      operationId: audit
      summary: Read the audit trail
      responses:
        "200":
          description: Its events, oldest first.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Event"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/sign-in:
    get:
      operationId: hasSingleSignOn
      summary: Ask whether there is single sign-on
      security: []
      responses:
        "200":
          description: Whether this node has an identity provider.
          content: {application/json: {schema: {type: object, required: [single_sign_on], properties: {single_sign_on: {type: boolean}}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: signIn
      summary: Begin a sign-in, or finish it with its code
      security: []
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SignIn"}}}
      responses:
        "200":
          description: With no code, the sign-in to keep while the user visits its url. With one, the user's token.
          content: {application/json: {schema: {oneOf: [{$ref: "#/components/schemas/SignIn"}, {type: object, required: [token], properties: {token: {type: string}}}]}}}
        "404":
          description: This node has no identity provider.
          content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/boards:
    get:
      operationId: listBoards
      summary: List the saved boards that the caller may see
      parameters:
        - {name: search, in: query, description: Words that must all be in the title or the owner., schema: {type: string}}
      responses:
        "200":
          description: The boards by title, without their views.
          content: {application/json: {schema: {type: object, required: [boards], properties: {boards: {type: array, items: {$ref: "#/components/schemas/Board"}}}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/boards/{id}:
    parameters:
      - {name: id, in: path, required: true, schema: {type: string, pattern: "^[A-Za-z0-9_-]{1,64}$"}}
    get:
      operationId: getBoard
      summary: Read a board
      responses:
        "200":
          description: The board.
          content: {application/json: {schema: {$ref: "#/components/schemas/Board"}}}
        "404":
          description: There is no such board, or it is not shown to the caller.
          content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: saveBoard
      summary: Save a board of at most 128 KiB
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Draft"}}}
      responses:
        "200":
          description: The board, with its new version.
          content: {application/json: {schema: {$ref: "#/components/schemas/Board"}}}
        "404":
          description: There is no such board, or it is not shown to the caller.
          content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
        "409":
          description: The board has another version. Get it to see who changed it.
          content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteBoard
      summary: Delete a board
      parameters:
        - {name: version, in: query, required: true, schema: {type: integer, format: int64}}
      responses:
        "200":
          description: What it was.
          content: {application/json: {schema: {$ref: "#/components/schemas/Board"}}}
        "404":
          description: There is no such board, or it is not shown to the caller.
          content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
        "409":
          description: The board has another version. Get it to see who changed it.
          content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/alerts:
    get:
      operationId: listAlerts
      summary: List the open alerts whose fields the caller may read
      responses:
        "200":
          description: By rule, and then by labels.
          content:
            application/json:
              schema:
                type: object
                required: [alerts]
                properties:
                  until: {type: integer, format: int64, description: "Only if a group's leader did not answer: the list lacks what has happened since this time."}
                  alerts:
                    type: array
                    items:
                      type: object
                      required: [rule, labels, since, fields]
                      properties:
                        rule: {type: string}
                        labels: {type: object, additionalProperties: {type: string}}
                        since: {type: integer, format: int64, description: "When the condition began to hold, or the last point before a silence."}
                        fields: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/rules:
    get:
      operationId: listRules
      summary: Show each rule's state and lag
      responses:
        "200":
          description: By name.
          content:
            application/json:
              schema:
                type: object
                required: [rules]
                properties:
                  rules:
                    type: array
                    items:
                      type: object
                      required: [name, kind, owner, state, lag_ns, open]
                      properties:
                        name: {type: string}
                        kind: {type: string, enum: [alert, store]}
                        owner: {type: string}
                        state: {type: string, enum: [ok, idle, catching up, cannot notify, cannot evaluate]}
                        reason: {type: string}
                        lag_ns: {type: integer, format: int64}
                        open: {type: integer}
                        left_out: {type: integer, description: "The final windows that have no statistics, or the final starts and ends that episodes lack."}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: applyRules
      summary: Store or replace all rules of a file, or none
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [file], properties: {file: {type: string, description: The YAML.}, dry_run: {type: boolean}}}
      responses:
        "200":
          description: What came of each. With dry_run, trial says what it would have done since yesterday.
          content:
            application/json:
              schema:
                type: object
                required: [rules]
                properties:
                  rules:
                    type: array
                    items:
                      type: object
                      required: [name, change]
                      properties: {name: {type: string}, change: {type: string, enum: [created, replaced, unchanged]}, trial: {type: object}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/rules/{name}:
    delete:
      operationId: deleteRule
      summary: End a rule, and close its alerts
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: It has ended.
          content: {application/json: {schema: {type: object, properties: {name: {type: string}}}}}
        default: {$ref: "#/components/responses/Error"}
  /health:
    get:
      operationId: health
      summary: Whether this node can serve requests
      security: []
      responses: &status
        "200":
          description: It can, or it is.
          content:
            application/json:
              schema: {type: object, properties: {name: {type: string}, status: {type: string}, version: {type: string}}}
        "503": {$ref: "#/components/responses/TryAgain"}
  /ready:
    get:
      operationId: ready
      summary: Whether this node is caught up, with its slices restored
      security: []
      responses: *status
  /ping:
    get:
      operationId: ping
      summary: Whether the process is running
      security: []
      parameters:
        - {name: verbose, in: query, schema: {type: boolean}, description: Answer with a body.}
      responses:
        "200":
          description: It is, and `verbose` was given.
          content: {application/json: {schema: {type: object, properties: {version: {type: string}}}}}
        "204": {description: It is.}
  /metrics:
    get:
      operationId: metrics
      summary: This node's metrics
      responses:
        "200": {description: Prometheus text., content: {text/plain: {schema: {type: string}}}}

components:
  securitySchemes:
    bearer: {type: http, scheme: bearer}
    basic: {type: http, scheme: basic, description: "Any user, with the token as password."}
    password: {type: apiKey, in: query, name: p}
  parameters:
    db: {name: db, in: query, description: Becomes the label _db., schema: {type: string}}
    rp: {name: rp, in: query, description: "Becomes the label _rp, unless it is autogen.", schema: {type: string}}
    strings: {name: strings, in: query, description: Also as the header X-Shardline-Strings. The node's --strings sets the default., schema: {type: string, enum: [store, skip, refuse], default: store}}
    precision: {name: precision, in: query, schema: {type: string, enum: [ns, "n", us, u, ms, s, m, h, auto], default: ns}}
    gzip: {name: Content-Encoding, in: header, schema: {type: string, enum: [gzip, identity]}}
  requestBodies:
    Lines:
      required: true
      content:
        text/plain: {schema: {type: string}, example: "scada,turbine=T7 power=1.5 1700000000000000000"}
  responses:
    Written:
      description: Every point is durable.
      headers: {X-Shardline-Replays: *count, X-Shardline-Skipped: *count}
    Refused:
      description: With the code refused_points, all points but the refused ones are durable.
      content: &error {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    TryAgain:
      description: Overloaded or unavailable. Any part of a write may have been stored.
      headers: {Retry-After: {schema: {type: integer}}}
      content: *error
    Error:
      description: The code says what failed.
      content: *error
  schemas:
    Top:
      type: object
      required: [running, running_count, clients, others, window_ns, nodes, missing]
      properties:
        running:
          description: The oldest 100 queries, oldest first.
          type: array
          items:
            type: object
            properties: {node: {type: string}, client: {type: string}, route: {type: string}, asks: {type: string}, age_ns: {type: integer, format: int64}}
        running_count: {type: integer}
        clients:
          description: The 128 that lead by each of cost, refusals, written bytes and requests, the costliest first.
          type: array
          items: {type: object, properties: {name: {type: string}, usage: {$ref: "#/components/schemas/Usage"}}}
        others: {$ref: "#/components/schemas/Usage"}
        window_ns: {type: integer, format: int64, description: The most that the clients' figures look back.}
        nodes: {type: integer, description: How many nodes the answer covers.}
        missing: {type: array, items: {type: object, properties: {node: {type: string}, why: {type: string}}}}
    Usage:
      type: object
      properties:
        requests: {type: integer, format: int64}
        refused: {type: integer, format: int64, description: Answers with status 503.}
        errors: {type: integer, format: int64, description: Answers with any other status from 400 up.}
        waited_ns: {type: integer, format: int64, description: The sum of the requests' waits.}
        cores_ns: {type: integer, format: int64, description: Time that queries took on the cores of all nodes.}
        disk_ns: {type: integer, format: int64, description: Time that they took on the disks.}
        written_bytes: {type: integer, format: int64}
    Grant:
      description: A name and its scope. See reference/access.md.
      type: object
      required: [name]
      properties:
        name: {type: string}
        read: {type: array, items: {type: string}, description: "Selectors. {} is every series."}
        write: {type: array, items: {type: string}}
        admin: {type: boolean}
        expires: {type: string, format: date-time}
    Grants:
      type: object
      required: [tokens, groups]
      properties:
        tokens: {type: array, items: {$ref: "#/components/schemas/Grant"}}
        groups: {type: array, items: {$ref: "#/components/schemas/Grant"}}
        suspended: {type: boolean, description: Those from before an override allow nothing until they are resumed.}
    NewToken:
      allOf:
        - $ref: "#/components/schemas/Grant"
        - {type: object, properties: {expires_in_ns: {type: integer, format: int64, description: In place of expires.}}}
    Revocation:
      type: object
      required: [name]
      properties: {name: {type: string}, group: {type: boolean}}
    Event:
      type: object
      required: [at, who, from, what, detail, outcome]
      properties:
        at: {type: string, format: date-time}
        who: {type: string}
        from: {type: string}
        what: {type: string}
        detail: {type: string}
        outcome: {type: string, description: "begun, done, or failed with the reason."}
    SignIn:
      type: object
      required: [redirect_uri]
      properties:
        redirect_uri: {type: string}
        url: {type: string}
        state: {type: string}
        nonce: {type: string}
        verifier: {type: string}
        code: {type: string}
    Draft:
      type: object
      required: [title, view]
      properties:
        title: {type: string, minLength: 1, maxLength: 200}
        view: {$ref: "#/components/schemas/View"}
        public: {type: boolean, default: false}
        version: {type: integer, format: int64, default: 0, description: "The one that was edited, or 0 for a new board."}
    View:
      description: Any JSON. The page keeps the fragment of a link in its field link. See reference/page.md.
      example: {link: "#panel=power&from=now-1d"}
    Board:
      type: object
      required: [id, title, public, version, owner, changed_by, changed_at, editable]
      properties:
        id: {type: string}
        title: {type: string}
        view: {$ref: "#/components/schemas/View"}
        public: {type: boolean}
        version: {type: integer, format: int64}
        owner: {type: string}
        scope: {type: array, items: {type: string}, description: "What its owner could read, unless that was everything."}
        changed_by: {type: string}
        changed_at: {type: string, format: date-time}
        editable: {type: boolean, description: "Whether the caller may change it. If not, owner, scope and changed_by are empty."}
    Nanos: {type: integer, format: int64, description: Unix time in nanoseconds.}
    Time:
      oneOf:
        - $ref: "#/components/schemas/Nanos"
        - {type: string, description: "Nanoseconds, RFC 3339, a UTC date with an optional time of day, now, or like now-1h."}
    Series:
      type: object
      required: [name]
      properties:
        name: {type: string}
        labels: {type: object, additionalProperties: {type: string}}
        type: {type: string, enum: [text, stale], description: Absent for numbers. Only an export takes stale. See reference/text.md.}
    Length:
      description: A positive duration such as 10m, or nanoseconds.
      oneOf: [{type: string}, {type: integer, format: int64}]
    Hold:
      description: A positive duration such as 10m, nanoseconds, or forever. The default is the field's stored hold.
      oneOf: [{type: string}, {type: integer, format: int64}]
    Derived:
      description: A series for each device, worked out from the values that others hold. See reference/formulas.md.
      type: object
      required: [name, expr, devices]
      properties:
        name: {type: string}
        expr: {type: string, maxLength: 4096, description: In InfluxQL's syntax. A name is a field of the device.}
        devices: {type: string, description: A Prometheus selector.}
        where: {type: string, maxLength: 4096}
        with: {type: object, additionalProperties: {type: string}, description: Binds names to selectors that each match one series.}
        hold: {$ref: "#/components/schemas/Hold"}
        holds: {type: object, additionalProperties: {$ref: "#/components/schemas/Hold"}, description: "Gives names in expr or where a limit of their own, in place of hold."}
    Field:
      type: object
      required: [name]
      properties:
        name: {type: string}
        hold: {type: string, description: "A duration such as 10m, or forever."}
        unit: {type: string}
    Fields:
      type: object
      required: [fields]
      properties:
        snapshot: {type: string}
        fields: {type: array, items: {$ref: "#/components/schemas/Field"}}
    Listing:
      type: object
      required: [snapshot, truncated]
      properties: {snapshot: {type: string}, truncated: {type: boolean}}
    ExportRequest:
      type: object
      required: [series]
      properties:
        series:
          type: array
          minItems: 1
          items: {anyOf: [{type: string, description: A Prometheus selector.}, {$ref: "#/components/schemas/Series"}, {$ref: "#/components/schemas/Derived"}]}
        start: {$ref: "#/components/schemas/Time"}
        end: {$ref: "#/components/schemas/Time"}
        snapshot: {type: string, description: "From an earlier answer, within 30 s."}
        timeout: {type: string, default: 5s}
        within: {type: string, description: A selector that every series of the answer must match.}
        type: {type: string, enum: [number, text, all], description: Which series of a field. See reference/text.md.}
    DeleteRequest:
      type: object
      required: [series]
      properties:
        series:
          type: array
          minItems: 1
          items: {oneOf: [{type: string, description: A Prometheus selector.}, {$ref: "#/components/schemas/Series"}]}
        start: {allOf: [{$ref: "#/components/schemas/Time"}], description: "Null, a blank, and an integer other than 0 within 10^17 of 0 are refused."}
        end: {allOf: [{$ref: "#/components/schemas/Time"}], description: As start.}
        dry_run: {type: boolean, default: false}
        id: {type: string, maxLength: 256, description: One ID deletes from each device at most once.}
    Deleted:
      type: object
      required: [series, points, start, end]
      properties:
        start: {type: integer, format: int64}
        end: {type: integer, format: int64}
        series: {type: integer, format: int64}
        points: {type: integer, format: int64}
        spared: {type: integer, format: int64, description: "In a dry run, the values that would go although their points have expired."}
        progress: {type: number, minimum: 0, maximum: 1}
    ChartRequest:
      allOf:
        - $ref: "#/components/schemas/ExportRequest"
        - type: object
          required: [start, end]
          properties:
            points: {type: integer, minimum: 1, default: 1500}
            method: {type: string, enum: [lttb, lttb-time, m4], default: lttb}
            grid: {type: boolean, default: false, description: "Draw lttb-time or m4 on steps from the ladder in reference/http-api.md, over a slightly wider range."}
            align: {type: boolean, default: false, description: "Off the grid, move an m4 range on to whole columns that are fixed to the epoch."}
            held: {type: string, format: byte, description: What the client holds of an earlier compact answer. See reference/compact-format.md.}
            neighbours: {type: boolean, default: false, description: Also give the nearest raw point on each side of the range.}
            gaps:
              description: List the gaps that are longer than this duration, or this many nanoseconds. `step` lists those wider than a step of the chart, and `auto` those of them that are outages at the series' own pace.
              oneOf: [{type: string}, {type: integer, format: int64}]
    Points:
      type: object
      required: [t, v]
      properties:
        t: {type: array, items: {$ref: "#/components/schemas/Nanos"}}
        v: {type: array, items: {type: number, format: double}}
    Chart:
      type: object
      required: [snapshot, start, end, series]
      properties:
        snapshot: {type: string}
        start: {$ref: "#/components/schemas/Nanos"}
        end: {$ref: "#/components/schemas/Nanos"}
        step: {type: integer, minimum: 1, description: "On the grid only, in nanoseconds. The widest step needs an unsigned 64-bit integer."}
        series:
          type: array
          items:
            allOf:
              - $ref: "#/components/schemas/Series"
              - $ref: "#/components/schemas/Points"
              - type: object
                required: [raw_points]
                properties:
                  raw_points: {type: integer, format: int64}
                  gaps: {type: array, description: The raw points before and after each gap., items: {$ref: "#/components/schemas/Points"}}
                  before: {$ref: "#/components/schemas/Neighbour"}
                  after: {$ref: "#/components/schemas/Neighbour"}
    Neighbour: {type: object, nullable: true, required: [t, v], properties: {t: {$ref: "#/components/schemas/Nanos"}, v: {type: number, format: double}}}
    AggregateRequest:
      allOf:
        - $ref: "#/components/schemas/ExportRequest"
        - type: object
          required: [functions]
          properties:
            functions:
              type: array
              minItems: 1
              items: {type: string, enum: &functions [count, sum, mean, min, max, first, last, time_weighted_mean, increase, coverage, p5, p10, p25, median, p75, p90, p95, stddev, mean_angle, energy]}
            each: {type: string, enum: *functions, description: 'With by, reduces each series to this for every window. The functions then go across the series.'}
            every:
              description: The length of the windows, as a duration, in months such as 3mo, or in nanoseconds. Without it the range is one window.
              oneOf: [{type: string}, {type: integer, format: int64}]
            timezone: {description: A zone such as Europe/Vienna or an offset such as +01:00. The windows follow its clocks and calendar., type: string}
            by: {description: Merges the series that share their name and these labels. The list may be empty., type: array, items: {type: string}}
            interpolate: {type: string, enum: [previous], description: "Each value holds until the next point. It needs start and end."}
            hold: {$ref: "#/components/schemas/Hold"}
            where: {description: A condition on the fields of the same device and time. It needs fields., type: string}
            fields: {description: "With where, the names to aggregate. The selectors then choose devices.", type: array, items: {type: string}}
            bins:
              description: In place of every, group points by the value of a field of their device. Bin k begins at k times the width, in decimal.
              type: object
              required: [of, width]
              properties: {of: {type: string}, width: {type: number, format: double}}
    Aggregates:
      type: object
      required: [snapshot, start, end, series]
      properties:
        snapshot: {type: string}
        start: {$ref: "#/components/schemas/Nanos"}
        end: {$ref: "#/components/schemas/Nanos"}
        series:
          type: array
          items:
            allOf:
              - $ref: "#/components/schemas/Series"
              - type: object
                properties:
                  bin: {type: array, items: {type: integer, format: int64}, description: "With bins, in place of t."}
                  t: &times {type: array, items: {$ref: "#/components/schemas/Nanos"}}
                  count: {type: array, items: {type: integer, format: int64}}
                  sum: &results {type: array, items: {type: number, nullable: true, format: double}}
                  mean: *results
                  time_weighted_mean: {type: array, items: {type: number, format: double}}
                  increase: *results
                  energy: *results
                  coverage: {type: array, items: {type: number, format: double}}
                  p5: *results
                  p10: *results
                  p25: *results
                  median: *results
                  p75: *results
                  p90: *results
                  p95: *results
                  stddev: *results
                  mean_angle: *results
                  min: *results
                  min_t: &found {type: array, items: {type: integer, nullable: true, format: int64}}
                  max: *results
                  max_t: *found
                  first: &values {type: array, items: {nullable: true, anyOf: [{type: number, nullable: true, format: double}, {type: string}]}}
                  first_t: *found
                  last: *values
                  last_t: *found
    StatesRequest:
      allOf:
        - $ref: "#/components/schemas/ExportRequest"
        - type: object
          required: [start, end]
          properties:
            hold: {$ref: "#/components/schemas/Hold"}
            min_length: {$ref: "#/components/schemas/Length"}
            every:
              description: As in an aggregate. The answer then has the time in each state for each window.
              oneOf: [{type: string}, {type: integer, format: int64}]
            timezone: {type: string}
    States:
      type: object
      required: [snapshot, start, end, series]
      properties:
        snapshot: {type: string}
        start: {$ref: "#/components/schemas/Nanos"}
        end: {$ref: "#/components/schemas/Nanos"}
        series:
          type: array
          items:
            allOf:
              - $ref: "#/components/schemas/Series"
              - type: object
                description: It has start and end, or with every, t and duration.
                required: [v]
                properties: {start: *times, end: *times, t: *times, duration: {type: array, items: {type: integer, format: int64}}, v: *values}
    Error:
      type: object
      required: [code, message]
      properties:
        code:
          type: string
          enum: [bad_request, refused_points, unauthorized, forbidden, not_found, method_not_allowed, conflict, snapshot_expired,
                 length_required, too_large, unsupported_media_type, over_budget, overloaded, unavailable]
        message: {type: string}
        error: {type: string, description: The message again.}
        needed_bytes: {type: integer, format: int64}
        limit_bytes: {type: integer, format: int64}
        unreachable:
          type: array
          items: &range
            type: object
            required: [series, start, end]
            properties:
              series: {type: string}
              start: {$ref: "#/components/schemas/Nanos"}
              end: {$ref: "#/components/schemas/Nanos"}
        unchecked: {type: array, items: *range, description: "With unreachable. What else had not been read, and so may be lost too."}
        silent_nodes: {type: array, items: {type: string}, description: With unreachable. The nodes that this one cannot reach.}
        refused_count: {type: integer, format: int64}
        refused:
          type: array
          maxItems: 100
          items:
            type: object
            required: [line, reason]
            properties:
              line: {type: integer, format: int64}
              reason: {type: string, enum: [conflict, too_old, no_room, syntax, string, bad_string, non_finite, inexact_integer, bad_series, unsupported, forbidden]}
              series: {type: string}
              t: {$ref: "#/components/schemas/Nanos"}
              message: {type: string}
