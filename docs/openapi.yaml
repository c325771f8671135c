openapi: 3.1.0
info:
  title: Apiary
  version: 0.1.0
  license: {name: Apache-2.0, identifier: Apache-2.0}
  description: |
    Every node serves the same interface, and any call can go to any node. http.md beside this file says more.
    The console, at `/` and under `/console/`, is a page and not part of it.

    A 4xx other than 429 means that nothing was applied, and that sending the same again will not help. After 429, 503, a
    time-out or a broken connection the outcome may be unknown: send the same key or `query_id` to any node.
servers:
  - url: http://127.0.0.1:8470
security:
  - token: []

paths:
  /v1/sql:
    post:
      operationId: runSql
      summary: Run one statement
      parameters:
        - name: Idempotency-Key
          in: header
          description: The `query_id`, if the body has none.
          schema: {type: string, minLength: 1, maxLength: 1024}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [sql]
              additionalProperties: false
              properties:
                sql: {type: string}
                query_id:
                  type: string
                  description: Up to 1 KiB. Sent again, it joins a query that the swarm runs, and applies no write twice.
                summaries: {type: boolean, default: true, description: Whether summaries may stand in for raw rows.}
                histograms: {type: boolean, default: true, description: Whether histograms of values are among those.}
                partials: {type: boolean, default: true, description: Whether partial results are kept and read.}
                unattended: {type: boolean, default: false, description: Whether it goes on and is committed if its client hangs up. That needs a query_id and an admin token.}
            example: {sql: "SELECT field, avg(moisture) FROM readings GROUP BY field", query_id: q1}
      responses:
        "200":
          description: The rows, in the format that `Accept` chooses. An answer that fails midway breaks the connection.
          headers:
            Apiary-Versions:
              description: The version of each table that was read or made.
              required: true
              schema: {type: string, examples: ["readings=12,fields=3"]}
            Apiary-Notice:
              description: What a DELETE or an UPDATE could not reach, since a materialized view keeps figures of expired rows.
              schema: {type: string}
            Server-Timing:
              description: Where the time went on this node, up to the first rows, in milliseconds.
              required: true
              schema: {type: string, examples: ["queue;dur=0, ledger;dur=24, plan;dur=6"]}
          content:
            application/json:
              schema: {type: array, items: {type: object}}
            text/csv: {}
            application/vnd.apache.arrow.stream: {}
        default: {$ref: "#/components/responses/Error"}

  /v1/queries:
    get:
      operationId: listQueries
      summary: List the statements with ids that this node is answering over HTTP. Needs an admin token.
      responses:
        "200":
          description: The oldest comes first.
          content:
            application/json:
              schema:
                type: object
                required: [queries]
                properties:
                  queries:
                    type: array
                    items:
                      type: object
                      required: [id, sql, seconds]
                      properties:
                        id: {type: string}
                        sql: {type: string, description: "Its first 1,000 bytes."}
                        seconds: {type: number}
        default: {$ref: "#/components/responses/Error"}

  /v1/running:
    get:
      operationId: listRunning
      summary: List the statements that have run for over two seconds, on any node
      responses:
        "200":
          description: The oldest comes first. running.md explains the fields.
          content:
            application/json:
              schema:
                type: object
                required: [queries]
                properties:
                  queries:
                    type: array
                    items:
                      type: object
                      required: [id, token, query, seconds, progress, read_bytes, door, node, query_id]
                      properties:
                        id: {type: string}
                        token: {type: [string, "null"]}
                        query: {type: [string, "null"]}
                        seconds: {type: number}
                        progress: {type: [number, "null"]}
                        read_bytes: {type: integer}
                        door: {enum: [http, postgres, alert]}
                        node: {type: string}
                        query_id: {type: [string, "null"]}
        default: {$ref: "#/components/responses/Error"}

  /v1/queries/{id}:
    parameters:
      - {name: id, in: path, required: true, description: Its `query_id` or its `id` in /v1/running., schema: {type: string}, example: q1}
    get:
      operationId: getQuery
      summary: See how a query stands
      responses:
        "200": {$ref: "#/components/responses/Query"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: cancelQuery
      summary: Cancel a query, unless it is over
      responses:
        "200": {$ref: "#/components/responses/Query"}
        default: {$ref: "#/components/responses/Error"}

  /v1/tables:
    get:
      operationId: listTables
      summary: List the tables
      responses:
        "200":
          description: Each at its newest version.
          content:
            application/json:
              schema:
                type: object
                required: [tables]
                properties:
                  tables:
                    type: array
                    items:
                      $ref: "#/components/schemas/Size"
                      required: [name, columns, time_column, series]
                      properties:
                        name: {type: string}
                        kind: {enum: [table, view, materialized_view, alert]}
                        columns:
                          type: array
                          items:
                            type: object
                            required: [name, type]
                            properties: {name: {type: string}, type: {type: string, description: Arrow's name for it.}}
                        time_column: {type: [string, "null"]}
                        series: {type: array, items: {type: string}}
                        lines:
                          type: [object, "null"]
                          description: The first bucket and spelling that its lines had, for which NULL stands.
                          properties: {bucket: {type: [string, "null"]}, measurement: {type: [string, "null"]}}
        default: {$ref: "#/components/responses/Error"}

  /v1/tables/{name}:
    parameters:
      - $ref: "#/components/parameters/Table"
    get:
      operationId: getTable
      summary: See a table's size, and whether it is tidy
      responses:
        "200":
          description: At its newest version.
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Size"
                required: [upkeep_pending]
                properties:
                  upkeep_pending: {type: integer, description: 0 once the table is tidy.}
                  has_key: {type: boolean, description: Whether its rows are matched by a key.}
        default: {$ref: "#/components/responses/Error"}

  /v1/tables/{name}/rows:
    parameters:
      - $ref: "#/components/parameters/Table"
    post:
      operationId: writeRows
      summary: Append a batch of rows, all or nothing
      parameters:
        - name: Idempotency-Key
          in: header
          description: With the same key, the same body is applied once, and another body is refused.
          schema: {type: string, minLength: 1, maxLength: 1024}
        - $ref: "#/components/parameters/Encoding"
        - $ref: "#/components/parameters/FirstSent"
        - $ref: "#/components/parameters/Gathered"
        - {name: unless-loaded, in: query, description: "The name of the body's file. Only the rows that the table has not had of it are added. The answer is 409 if there are none, or if the file has been edited.", schema: {type: string}}
        - {name: again, in: query, description: "The name of the body's file, all of whose rows are added and remembered.", schema: {type: string}}
        - {name: load, in: query, description: "For `apiary load`. The record that is committed with the rows.", schema: {type: string}}
        - {name: take-back, in: query, description: "For `apiary load`, with admin scope. Deletes one copy of the body's one row.", schema: {type: string}}
        - {name: delimiter, in: query, description: "For CSV. One character, or `tab`.", schema: {type: string}}
        - {name: decimal, in: query, description: "For CSV. `point` or `comma`.", schema: {type: string}}
        - {name: zone, in: query, description: "For CSV. The zone of times that have no offset.", schema: {type: string}}
        - {name: repeated-hour, in: query, description: "For CSV. `earlier` or `later`.", schema: {type: string}}
        - {name: date-format, in: query, description: "For CSV. A pattern of strftime.", schema: {type: string}}
        - {name: date-order, in: query, description: "For CSV. What comes first, `day` or `month`.", schema: {type: string}}
        - {name: epoch, in: query, description: "For CSV. `s`, `ms`, `us`, `ns` or `excel`.", schema: {type: string}}
        - {name: encoding, in: query, description: "For CSV. Such as `windows-1252`.", schema: {type: string}}
        - {name: skip, in: query, description: "For CSV. How many lines stand above the header.", schema: {type: string}}
        - {name: missing, in: query, description: "For CSV. What stands for a missing value.", schema: {type: array, items: {type: string}}}
        - {name: rename, in: query, description: "For CSV. `FROM=TO`.", schema: {type: array, items: {type: string}}}
        - {name: ignore, in: query, description: "For CSV. A column to leave out.", schema: {type: array, items: {type: string}}}
      requestBody:
        required: true
        description: Up to 64 MiB. Columns match by name, and one bad value refuses the batch.
        content:
          text/csv:
            example: "ts,field,moisture\n2026-07-01T12:00:00Z,7,0.25\n"
          application/x-ndjson:
            example: '{"ts": "2026-07-01T12:00:00Z", "field": 7, "moisture": 0.25}'
          application/vnd.apache.arrow.stream: {}
          application/vnd.apache.parquet: {}
      responses:
        "200":
          description: The batch is committed, and every later query on any node sees it.
          content:
            application/json:
              schema:
                type: object
                required: [version, rows]
                properties:
                  version: {type: integer, description: In which it first became visible.}
                  rows: {type: integer}
                  title_lines: {type: integer, description: "How many lines above a CSV header were passed over, if any."}
        default: {$ref: "#/components/responses/Error"}

  /v1/tables/{name}/loads/{hash}:
    parameters:
      - $ref: "#/components/parameters/Table"
      - name: hash
        in: path
        required: true
        description: The BLAKE3 hash of the file's contents, once decompressed.
        schema: {type: string, pattern: "^[0-9a-f]{64}$"}
        example: af1349b9f5f9a1a6a0404dea36dcc9499bcb25c9adc112b7cc9a93cae41f3262
    post:
      operationId: claimLoad
      summary: Record that apiary load is sending a file, unless the file has a record
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/LoadRecord"}
            example: {file: july.csv, key_prefix: load-1-0, batch_bytes: 16777216, batches: 0, rows: 0, is_complete: false}
      responses:
        "200":
          description: The record that now stands.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/LoadRecord"}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: replaceLoad
      summary: Replace a file's record
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/LoadRecord"}
            example: {file: july.csv, key_prefix: load-1-0, batch_bytes: 16777216, batches: 0, rows: 0, is_complete: false}
      responses:
        "200":
          description: The record that now stands.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/LoadRecord"}
        default: {$ref: "#/components/responses/Error"}

  /v1/unsettled/{hash}/{id}:
    parameters:
      - name: hash
        in: path
        required: true
        description: A hash of the text of a statement.
        schema: {type: string, pattern: "^[0-9a-f]{64}$"}
        example: af1349b9f5f9a1a6a0404dea36dcc9499bcb25c9adc112b7cc9a93cae41f3262
      - name: id
        in: path
        required: true
        schema: {type: string, maxLength: 64}
        example: console-1
    post:
      operationId: beginChange
      summary: Record the id under which the console sends a change, unless that change has one already
      responses:
        "200":
          description: The id that now stands, and when it was recorded.
          content:
            application/json:
              schema:
                type: object
                required: [id, at_ms]
                properties: {id: {type: string}, at_ms: {type: integer}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: settleChange
      summary: Forget that id, since the console has shown the outcome
      responses:
        "204": {description: The change no longer has this id.}
        default: {$ref: "#/components/responses/Error"}

  /api/v2/write:
    post:
      operationId: writeLines
      summary: Write InfluxDB line protocol
      description: Each table's good lines are committed together, and each replaces the fields of its point. See line-protocol.md.
      security:
        - token: []
        - influxToken: []
      parameters:
        - {name: precision, in: query, schema: {enum: [ns, us, ms, s], default: ns}}
        - {name: org, in: query, description: Ignored., schema: {type: string}}
        - {name: bucket, in: query, description: "Part of what identifies a point.", schema: {type: string, maxLength: 255}}
        - name: Idempotency-Key
          in: header
          description: With the same key, the same lines count once even if they have no timestamps.
          schema: {type: string, minLength: 1, maxLength: 1024}
        - $ref: "#/components/parameters/Encoding"
        - $ref: "#/components/parameters/FirstSent"
        - $ref: "#/components/parameters/Gathered"
        - {name: Apiary-Arrived, in: header, description: The time for lines that have none., schema: {type: string, format: date-time}}
      requestBody:
        required: true
        content:
          text/plain:
            example: soil,field=7,sensor=a moisture=0.25 1782907200000000000
      responses:
        "204":
          description: Every good line is committed, and bad ones are kept in apiary_rejected_lines.
          headers:
            Apiary-Rejected-Lines: {description: How many lines were bad., schema: {type: integer}}
            Apiary-Unapplied-Lines: {description: How many came again and would have undone a correction., schema: {type: integer}}
        default: {$ref: "#/components/responses/Error"}

  /write:
    post:
      operationId: writeLinesV1
      summary: Write line protocol as the clients of InfluxDB 1 do
      description: As /api/v2/write. The token may also be the password of basic authentication.
      security:
        - token: []
        - influxToken: []
      parameters:
        - {name: precision, in: query, schema: {enum: ["n", ns, u, us, ms, s, m, h], default: ns}}
        - {name: db, in: query, description: The bucket., schema: {type: string}}
        - {name: rp, in: query, description: "Follows the bucket's name behind a slash, unless it is autogen.", schema: {type: string}}
        - {name: p, in: query, description: The token., schema: {type: string}}
        - $ref: "#/components/parameters/Encoding"
      requestBody:
        required: true
        content:
          text/plain:
            example: soil,field=7,sensor=a moisture=0.25 1782907200000000000
      responses:
        "204":
          description: Every good line is committed, and bad ones are kept in apiary_rejected_lines.
          headers:
            Apiary-Rejected-Lines: {description: How many lines were bad., schema: {type: integer}}
            Apiary-Unapplied-Lines: {description: How many came again and would have undone a correction., schema: {type: integer}}
        default:
          description: Refused or failed. An overload is 503, and `error` is a text once the token has been accepted.
          content:
            application/json:
              schema: {type: object, required: [error], properties: {error: {type: [string, object]}}}

  /v1/nodes:
    get:
      operationId: listNodes
      summary: List the nodes, with those that went within the hour
      responses:
        "200":
          description: A restarted node has a new id.
          content:
            application/json:
              schema:
                type: object
                required: [nodes]
                properties:
                  nodes:
                    type: array
                    items:
                      type: object
                      required: [id, site, state]
                      properties:
                        id: {type: string}
                        site: {type: string}
                        state: {enum: [alive, expired, left]}
                        disk: {type: integer, description: "Names its cache, if it has one."}
                        build: {type: string, description: "A hash of the source of its program. The first release gives none."}
        default: {$ref: "#/components/responses/Error"}

  /v1/boards:
    get:
      operationId: listBoards
      summary: List the boards by name, with those that went down within the month
      responses:
        "200":
          description: A board that has restarted is listed once.
          content:
            application/json:
              schema:
                type: object
                required: [boards]
                properties:
                  boards:
                    type: array
                    items:
                      type: object
                      required: [name, site, state, node, build]
                      properties:
                        name: {type: string}
                        site: {type: string}
                        state: {enum: [alive, expired, left]}
                        node: {type: string, description: "The id of its latest node."}
                        build: {type: string}
                        address: {type: [string, "null"]}
                        url: {type: [string, "null"]}
                        disk_bytes: {type: [integer, "null"]}
                        disk_free_bytes: {type: [integer, "null"]}
                        skips_upkeep: {type: boolean, description: Present if its node has `--no-upkeep`.}
                        started: {type: [string, "null"], format: date-time}
                        last_heard: {type: [string, "null"], format: date-time, description: "Null for a board that is up, among over 160 nodes."}
        default: {$ref: "#/components/responses/Error"}

  /v1/boards/{name}:
    parameters:
      - {name: name, in: path, required: true, schema: {type: string}, example: shed-7-door}
    delete:
      operationId: forgetBoard
      summary: Take a board that is down off the list. Needs an admin token.
      responses:
        "200":
          description: Whether a board of this name was listed as down.
          content:
            application/json:
              schema: {type: object, required: [forgotten], properties: {forgotten: {type: boolean}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/forwarders:
    get:
      operationId: listForwarders
      summary: See the backlog that each forwarder last reported
      responses:
        "200":
          description: Those of the last 30 days, up to 1,000.
          content:
            application/json:
              schema:
                type: object
                required: [forwarders]
                properties:
                  forwarders: {type: array, items: {$ref: "#/components/schemas/Forwarder"}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: reportBacklog
      summary: For `apiary forward`, with write scope
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Forwarder"}
            example: {name: shed-1, backlog: {bytes: 4096, age_seconds: 3, set_aside: 0, set_aside_bytes: 0, limit_bytes: 65536}}
      responses:
        "200":
          description: It is noted.
          content:
            application/json: {}
        default: {$ref: "#/components/responses/Error"}

  /v1/time:
    get:
      operationId: getTime
      summary: Read the store's clock, to within about two seconds, even while the store is away
      security: []
      responses:
        "200":
          description: The time.
          content:
            application/json:
              schema: {type: object, required: [time], properties: {time: {type: string, format: date-time}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/bill:
    get:
      operationId: getBill
      summary: See what the swarm will ask of the store in a month, and its price
      responses:
        "200":
          description: Nodes too young to report are taken to be like the rest.
          content:
            application/json:
              schema:
                type: object
                required: [nodes, nodes_reporting, provisional, dollars, stored_bytes, swarm, this_node]
                properties:
                  nodes: {type: integer}
                  nodes_reporting: {type: integer}
                  provisional: {type: boolean, description: "This node has run for less than a day."}
                  dollars:
                    type: object
                    description: At S3's prices.
                    required: [requests, transfer, storage, total]
                    properties:
                      requests: {type: number}
                      transfer: {type: number}
                      storage: {type: [number, "null"]}
                      total: {type: number}
                  stored_bytes: {type: [integer, "null"], description: "Null until the bucket has been measured."}
                  swarm: {$ref: "#/components/schemas/Month"}
                  this_node: {$ref: "#/components/schemas/Month"}
        default: {$ref: "#/components/responses/Error"}

  /v1/access:
    get:
      operationId: getAccess
      summary: See what the caller may do
      responses:
        "200":
          description: Its token's scope, or `admin` if the swarm has no tokens.
          content:
            application/json:
              schema:
                type: object
                required: [scope]
                properties:
                  scope: {enum: [read, write, admin]}
        default: {$ref: "#/components/responses/Error"}

  /metrics:
    get:
      operationId: getMetrics
      summary: Read this node's metrics
      responses:
        "200":
          description: Prometheus text.
          content:
            text/plain: {}
        default: {$ref: "#/components/responses/Error"}

  /healthz:
    get:
      operationId: getHealth
      summary: See whether this node serves and can use its store
      security: []
      responses:
        "200":
          description: It does. Otherwise the answer is 503, with the reason.
          content:
            text/plain: {}
        default: {$ref: "#/components/responses/Error"}

  /ping:
    get:
      operationId: ping
      summary: The same, for InfluxDB's clients
      security: []
      responses:
        "204": {description: It serves.}
        default: {$ref: "#/components/responses/Error"}

  /health:
    get:
      operationId: getHealthAsInfluxDB
      summary: The same, in the form of InfluxDB 2
      security: []
      responses:
        "200":
          description: It serves.
          content:
            application/json:
              schema:
                type: object
                required: [name, status]
                properties:
                  name: {type: string}
                  message: {type: string}
                  status: {const: pass}
                  checks: {type: array}
                  version: {type: string}
        default: {$ref: "#/components/responses/Error"}

  /livez:
    get:
      operationId: getLiveness
      summary: See whether the process answers, whatever the state of its store
      security: []
      responses:
        "200":
          description: It does, so a restart would not help.
          content:
            text/plain: {}
        default: {$ref: "#/components/responses/Error"}

components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: Needed once the bucket has tokens. See access.md.}
    influxToken: {type: apiKey, in: header, name: Authorization, description: "The same token, as `Token ...`."}

  parameters:
    Table:
      name: name
      in: path
      required: true
      schema: {type: string, pattern: "^[A-Za-z][A-Za-z0-9_-]{0,63}$"}
      example: readings
    Gathered:
      name: Apiary-Gathered
      in: header
      description: From a forwarder. The body has several batches, and begins with a line of JSON that gives the length and key of each.
      schema: {enum: ["true"]}
    FirstSent:
      name: Apiary-First-Sent
      in: header
      description: When a batch whose outcome is unknown was first sent. If the table may have forgotten its key, rows get 409, and lines replace no value.
      schema: {type: string, format: date-time}
    Encoding:
      name: Content-Encoding
      in: header
      schema: {enum: [gzip, zstd, identity]}

  schemas:
    Forwarder:
      type: object
      required: [name, backlog]
      properties:
        name: {type: string, maxLength: 64}
        last_heard: {type: string, format: date-time, readOnly: true}
        backlog:
          type: object
          required: [bytes, age_seconds, set_aside, set_aside_bytes, limit_bytes]
          additionalProperties: {type: integer}
    LoadRecord:
      type: object
      required: [file, key_prefix, batch_bytes, batches, rows, is_complete]
      properties:
        file: {type: string}
        key_prefix: {type: string, description: "Each batch's Idempotency-Key is this, a hyphen and its number."}
        batch_bytes: {type: integer}
        is_bulk: {type: boolean, description: Whether the file is cut between its row groups.}
        batches: {type: integer, description: How many are known to be committed under those keys.}
        rows: {type: integer}
        sent_bytes: {type: integer, description: How much of the file those rows took.}
        sent_hash: {type: string, description: A hash of that much.}
        version: {type: integer, description: A version that has those rows.}
        is_complete: {type: boolean}
        has_used_point: {type: boolean, description: Whether numbers like 1.234 were read with a point for want of a decimal mark.}
        values_hash: {type: string, description: A hash of the values of those rows.}
        last_row: {type: string, description: That of the last of them.}
        contents: {type: string, description: A hash of the whole file.}
        first_batch: {type: integer, description: The batches from this one on were committed with their records.}
        base: {type: object, description: The record that stands if none of those does.}
        marked: {type: object, description: In answers to POST. As much of the record as is committed and not undone.}
        last: {type: object, description: In answers to POST. The same for the last batch under its key_prefix.}
        coarse_times: {type: array, items: {type: array}, description: In answers to POST. The columns whose times are rounded.}
        gaps: {type: array, items: {type: object}, description: In answers to POST. The rows that a repair has lost.}
        table: {type: string, description: In answers to POST. Tells the table from others that have had its name.}
    Month:
      type: object
      required: [dollars, gets, puts, lists, deletes, bytes_read, bytes_written]
      properties:
        dollars: {type: number, description: "The requests, at S3's prices."}
        gets: {type: integer}
        puts: {type: integer}
        lists: {type: integer}
        deletes: {type: integer}
        bytes_read: {type: integer}
        bytes_written: {type: integer}
    Size:
      type: object
      required: [version, files, rows, bytes]
      properties:
        version: {type: integer}
        files: {type: integer}
        rows: {type: integer}
        bytes: {type: integer}
    Task:
      type: object
      required: [state, attempts]
      properties:
        state: {enum: [waiting, running, done, failed, skipped]}
        took_ms: {type: integer}
        ended_ms: {type: integer}
        usage:
          type: object
          properties:
            computing_ms: {type: integer}
            awaiting_core_ms: {type: integer}
            disk_ms: {type: integer}
            fetching_ms: {type: integer}
            sending_ms: {type: integer}
            waiting_ms: {type: integer}
            cpu_ms: {type: integer}
            read_bytes: {type: integer}
            fetched_bytes: {type: integer}
        attempts:
          type: array
          items:
            type: object
            required: [node, state]
            properties:
              node: {type: string}
              state: {enum: [running, won, superseded, failed, handed_back, expired]}
              reason: {type: string}
              heard_ms: {type: integer}
              began_ms: {type: integer}
    ErrorCode:
      enum: [invalid_request, invalid_rows, invalid_sql, unsupported, unauthenticated, forbidden, not_found,
             method_not_allowed, not_acceptable, conflict, cancelled, too_large, unsupported_media_type,
             query_too_large, over_limit, overloaded, damaged, internal, unavailable, upload_too_slow]

  responses:
    Query:
      description: The query as it stands.
      content:
        application/json:
          schema:
            type: object
            required: [id, statement, node, local, state, stages]
            properties:
              id: {type: string}
              statement: {type: string}
              node: {type: string, description: The one that took it.}
              local: {type: boolean, description: Whether it stayed on that node.}
              state: {enum: [running, succeeded, failed, cancelled]}
              failure: {type: string}
              seconds: {type: number}
              progress: {type: number}
              read_bytes: {type: integer}
              stages:
                type: array
                items:
                  type: object
                  required: [inputs, tasks]
                  properties:
                    inputs: {type: array, items: {type: integer}}
                    tasks: {type: array, items: {$ref: "#/components/schemas/Task"}}
    Error:
      description: Any failure. http.md gives the status of each code.
      headers:
        Retry-After:
          description: Seconds to wait, with 429 and 503.
          schema: {type: integer}
      content:
        application/json:
          schema:
            type: object
            required: [error]
            properties:
              error:
                type: object
                required: [code, message]
                properties:
                  code: {$ref: "#/components/schemas/ErrorCode"}
                  message: {type: string}
                  line: {type: integer, description: Of a bad value in text.}
                  row: {type: integer, description: Of a bad value in Arrow or Parquet.}
                  column: {type: string}
