# e2e/src/watch/openapi.ts runs each example against a cluster, and provokes each error that is listed.
openapi: 3.1.0
info:
  title: Flotilla
  version: 0.7.0
  description: Any edge serves every call. Organization calls follow Turso's Platform API, and queries follow libSQL's Hrana protocol. A database's URL also opens a WebSocket.
servers:
  - url: /

paths:
  /health:
    get:
      operationId: health
      summary: Whether the edge runs
      tags: [Edge]
      security: []
      responses:
        "200":
          description: Done.
          content: { application/json: { schema: { $ref: "#/components/schemas/Ok" } } }
        default: { $ref: "#/components/responses/Failure" }

  /ready:
    get:
      operationId: ready
      summary: Whether the edge should be sent clients; if not, 503
      tags: [Edge]
      security: []
      responses:
        "200":
          description: Done.
          content: { application/json: { schema: { $ref: "#/components/schemas/Ok" } } }
        default: { $ref: "#/components/responses/Failure" }

  /openapi.yaml:
    get:
      operationId: describe
      summary: This file
      tags: [Edge]
      security: []
      responses:
        "200": { description: Done., content: { application/yaml: {} } }
        default: { $ref: "#/components/responses/Failure" }

  /console:
    get:
      operationId: console
      summary: The web console
      tags: [Edge]
      security: []
      responses:
        "200": { description: Done., content: { text/html: {} } }
        default: { $ref: "#/components/responses/Failure" }

  /console/{file}:
    get:
      operationId: consoleFile
      summary: One of its files
      tags: [Edge]
      security: []
      parameters:
        - name: file
          in: path
          required: true
          schema: { type: string }
          example: main.js
      responses:
        "200":
          description: Done.
          content: { text/javascript: {}, text/css: {}, image/svg+xml: {} }
        "404": { $ref: "#/components/responses/NotFound" }
        default: { $ref: "#/components/responses/Failure" }

  /admin/v1/status:
    get:
      operationId: status
      summary: Sites, nodes and shards, their load, and what is stuck
      tags: [Operator]
      security: [{ admin: [] }]
      responses:
        "200":
          description: Done.
          content: { application/json: { schema: { $ref: "#/components/schemas/Status" } } }
        "401": { $ref: "#/components/responses/Unauthorized" }
        default: { $ref: "#/components/responses/Failure" }

  /admin/v1/busiest:
    get:
      operationId: busiestDatabases
      summary: The ten databases with the most requests, and the ten that use the most CPU
      tags: [Operator]
      security: [{ admin: [] }]
      responses:
        "200":
          description: Done.
          content: { application/json: { schema: { $ref: "#/components/schemas/Busiest" } } }
        "401": { $ref: "#/components/responses/Unauthorized" }
        default: { $ref: "#/components/responses/Failure" }

  /admin/v1/upgrade/finalize:
    post:
      operationId: finalizeUpgrade
      summary: Raise the fleet to its newest level, after which no node can go back
      description: While any node may still run the older release, it fails with 409 and names that node.
      tags: [Operator]
      security: [{ admin: [] }]
      responses:
        "200":
          description: Done, or there was nothing to finalize.
          content:
            application/json:
              schema:
                type: object
                required: [level]
                properties:
                  level: { type: integer }
        "401": { $ref: "#/components/responses/Unauthorized" }
        default: { $ref: "#/components/responses/Failure" }

  /admin/v1/routes:
    get:
      operationId: routes
      summary: Every route but those below a database's URL
      tags: [Operator]
      security: [{ admin: [] }]
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema:
                type: object
                required: [routes]
                properties: { routes: { type: array, items: { type: string } } }
        "401": { $ref: "#/components/responses/Unauthorized" }
        default: { $ref: "#/components/responses/Failure" }

  /admin/v1/organizations:
    post:
      operationId: createOrganization
      summary: Create an organization
      tags: [Operator]
      security: [{ admin: [] }]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [slug]
              properties:
                slug: { type: string }
                region: { type: string, description: The region in which its usage is counted. }
                storage_limit_bytes: { type: integer }
                history_seconds: { type: integer }
            example: { slug: globex, storage_limit_bytes: 1000000000 }
      responses:
        "200":
          description: Done.
          content:
            application/json: { schema: { $ref: "#/components/schemas/OrganizationWithToken" } }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "409": { $ref: "#/components/responses/Conflict" }
        default: { $ref: "#/components/responses/Failure" }
    get:
      operationId: findOrganizations
      summary: List organizations with their usage
      tags: [Operator]
      security: [{ admin: [] }]
      parameters:
        - name: order
          in: query
          description: fullest gives one page of those closest to their storage limits.
          schema: { type: string, enum: [slug, fullest] }
        - { $ref: "#/components/parameters/prefix" }
        - { $ref: "#/components/parameters/limit" }
        - { $ref: "#/components/parameters/cursor" }
      responses:
        "200":
          description: Done.
          content:
            application/json: { schema: { $ref: "#/components/schemas/OrganizationPage" } }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        default: { $ref: "#/components/responses/Failure" }

  /admin/v1/organizations/{org}:
    get:
      operationId: getOrganization
      summary: Show an organization
      tags: [Operator]
      security: [{ admin: [] }]
      parameters: [{ $ref: "#/components/parameters/org" }]
      responses:
        "200":
          description: Done.
          content:
            application/json: { schema: { $ref: "#/components/schemas/Organization" } }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "404": { $ref: "#/components/responses/NotFound" }
        default: { $ref: "#/components/responses/Failure" }
    delete:
      operationId: deleteOrganization
      summary: Delete an organization
      tags: [Operator]
      security: [{ admin: [] }]
      parameters:
        - { $ref: "#/components/parameters/org" }
        - name: force
          in: query
          description: Delete its databases too, even those that have delete protection.
          schema: { type: boolean }
      responses:
        "200":
          description: The deletion has begun, and cannot be called off.
          content:
            application/json: { schema: { $ref: "#/components/schemas/Organization" } }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "404": { $ref: "#/components/responses/NotFound" }
        "409": { $ref: "#/components/responses/Conflict" }
        default: { $ref: "#/components/responses/Failure" }
    patch:
      operationId: updateOrganization
      summary: Change its settings
      tags: [Operator]
      security: [{ admin: [] }]
      parameters: [{ $ref: "#/components/parameters/org" }]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                storage_limit_bytes:
                  type: [integer, "null"]
                  description: Null lifts the limit.
                history_seconds: { type: [integer, "null"], description: Null means a day. }
                requests_per_second: { $ref: "#/components/schemas/RequestsPerSecond" }
                request_millis: { $ref: "#/components/schemas/RequestMillis" }
                quota: { $ref: "#/components/schemas/Quota" }
                suspended: { type: boolean, description: Its queries and changes get 403. }
            example: { storage_limit_bytes: 10000000000 }
      responses:
        "200":
          description: Done.
          content:
            application/json: { schema: { $ref: "#/components/schemas/Organization" } }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "404": { $ref: "#/components/responses/NotFound" }
        default: { $ref: "#/components/responses/Failure" }

  /admin/v1/organizations/{org}/auth/tokens:
    post:
      operationId: mintApiToken
      summary: Mint an API token
      tags: [Operator]
      security: [{ admin: [] }]
      parameters: [{ $ref: "#/components/parameters/org" }]
      responses:
        "200":
          description: Done.
          content:
            application/json: { schema: { $ref: "#/components/schemas/OrganizationWithToken" } }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "404": { $ref: "#/components/responses/NotFound" }
        default: { $ref: "#/components/responses/Failure" }

  /admin/v1/databases:
    get:
      operationId: findDatabases
      summary: Find databases by the start of their names
      tags: [Operator]
      security: [{ admin: [] }]
      parameters:
        - { $ref: "#/components/parameters/organization" }
        - { $ref: "#/components/parameters/prefix" }
        - { name: id, in: query, schema: { type: string } }
        - { $ref: "#/components/parameters/limit" }
        - { $ref: "#/components/parameters/cursor" }
      responses:
        "200":
          description: Done.
          content:
            application/json: { schema: { $ref: "#/components/schemas/DatabasePage" } }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "404": { $ref: "#/components/responses/NotFound" }
        default: { $ref: "#/components/responses/Failure" }

  /admin/v1/organizations/{org}/jobs:
    get:
      operationId: listJobsAsOperator
      summary: List the latest jobs, newest first
      tags: [Operator]
      security: [{ admin: [] }]
      parameters:
        - { $ref: "#/components/parameters/org" }
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/JobList" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "404": { $ref: "#/components/responses/NotFound" }
        default: { $ref: "#/components/responses/Failure" }

  /admin/v1/organizations/{org}/jobs/{job}/results:
    get:
      operationId: listJobResultsAsOperator
      summary: List what became of each database, in order of name
      tags: [Operator]
      security: [{ admin: [] }]
      parameters:
        - { $ref: "#/components/parameters/org" }
        - { $ref: "#/components/parameters/job" }
        - { name: status, in: query, schema: { type: string, enum: [done, failed, skipped] } }
        - name: limit
          in: query
          schema: { type: integer, minimum: 1, maximum: 1000, default: 50 }
        - { $ref: "#/components/parameters/cursor" }
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/JobResults" }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "404": { $ref: "#/components/responses/NotFound" }
        default: { $ref: "#/components/responses/Failure" }

  /admin/v1/organizations/{org}/databases/{name}:
    get:
      operationId: locateDatabase
      summary: Show a database, and where it lives
      tags: [Operator]
      security: [{ admin: [] }]
      parameters:
        - { $ref: "#/components/parameters/org" }
        - { $ref: "#/components/parameters/name" }
      responses:
        "200":
          description: Done.
          content:
            application/json: { schema: { $ref: "#/components/schemas/LocatedDatabase" } }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "404": { $ref: "#/components/responses/NotFound" }
        default: { $ref: "#/components/responses/Failure" }

  /admin/v1/organizations/{org}/databases/{name}/branches:
    get:
      operationId: listBranches
      summary: List its branches
      tags: [Operator]
      security: [{ admin: [] }]
      parameters:
        - { $ref: "#/components/parameters/org" }
        - { $ref: "#/components/parameters/name" }
        - { $ref: "#/components/parameters/limit" }
        - { $ref: "#/components/parameters/cursor" }
      responses:
        "200":
          description: Done.
          content:
            application/json: { schema: { $ref: "#/components/schemas/DatabasePage" } }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "404": { $ref: "#/components/responses/NotFound" }
        default: { $ref: "#/components/responses/Failure" }

  /admin/v1/organizations/{org}/databases/{name}/auth/tokens:
    post:
      operationId: mintOperatorToken
      summary: Mint a token for it
      tags: [Operator]
      security: [{ admin: [] }]
      parameters:
        - { $ref: "#/components/parameters/org" }
        - { $ref: "#/components/parameters/name" }
        - { $ref: "#/components/parameters/authorization" }
        - { $ref: "#/components/parameters/expiration" }
        - { $ref: "#/components/parameters/foreign_keys" }
      responses:
        "200":
          description: Done.
          content: { application/json: { schema: { $ref: "#/components/schemas/Token" } } }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "404": { $ref: "#/components/responses/NotFound" }
        default: { $ref: "#/components/responses/Failure" }

  /admin/v1/organizations/{org}/databases/{name}/move:
    post:
      operationId: moveDatabase
      summary: Start to move it to another shard
      tags: [Operator]
      security: [{ admin: [] }]
      parameters:
        - { $ref: "#/components/parameters/org" }
        - { $ref: "#/components/parameters/name" }
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [shard]
              properties: { shard: { type: integer } }
            example: { shard: 1001 }
      responses:
        "200":
          description: Done.
          content: { application/json: { schema: { $ref: "#/components/schemas/Move" } } }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "404": { $ref: "#/components/responses/NotFound" }
        default: { $ref: "#/components/responses/Failure" }
    get:
      operationId: getMove
      summary: Follow its move
      tags: [Operator]
      security: [{ admin: [] }]
      parameters:
        - { $ref: "#/components/parameters/org" }
        - { $ref: "#/components/parameters/name" }
      responses:
        "200":
          description: Done.
          content: { application/json: { schema: { $ref: "#/components/schemas/Move" } } }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "404": { $ref: "#/components/responses/NotFound" }
        default: { $ref: "#/components/responses/Failure" }

  /admin/v1/shards/{shard}/override:
    post:
      operationId: overrideShard
      summary: Let a leaderless shard go on from the best copy in reach
      tags: [Operator]
      security: [{ admin: [] }]
      parameters:
        - name: shard
          in: path
          required: true
          schema: { type: integer }
          example: 1000
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [accept_data_loss]
              properties:
                accept_data_loss: { type: boolean, description: It must be true. }
                discard_backup:
                  type: boolean
                  description: Give up the writes that only the backup has. If no member has a copy, found the shard empty.
            example: { accept_data_loss: true }
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema:
                type: object
                required: [shard, members, restored]
                properties:
                  shard: { type: integer }
                  members: { type: array, items: { type: string } }
                  restored: { type: boolean, description: The shard was loaded from its backup. }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "404": { $ref: "#/components/responses/NotFound" }
        default: { $ref: "#/components/responses/Failure" }

  /admin/v1/regions/{region}/restore:
    post:
      operationId: restoreRegion
      summary: Give the shards of a lost region to the hosts of another
      description: Then restore each shard that it names. It can be repeated.
      tags: [Operator]
      security: [{ admin: [] }]
      parameters:
        - name: region
          in: path
          required: true
          schema: { type: string }
          example: region-2
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [to, accept_data_loss]
              properties:
                to: { type: string, description: The region that takes its place. }
                accept_data_loss: { type: boolean, description: It must be true. }
                accept_older:
                  type: boolean
                  description: Go on though the backup lacks something. Each shard's restore then needs it too.
            example: { to: region-3, accept_data_loss: true }
      responses:
        "200":
          description: The shards have their new members.
          content:
            application/json:
              schema:
                type: object
                required: [shards]
                properties:
                  shards:
                    type: array
                    items: { type: integer }
                    description: The shards that wait to be restored from the backup.
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "404": { $ref: "#/components/responses/NotFound" }
        "409": { $ref: "#/components/responses/Conflict" }
        default: { $ref: "#/components/responses/Failure" }

  /admin/v1/shards/{shard}/restore:
    post:
      operationId: restoreShard
      summary: Bring back from the backup a shard that has lost every copy
      description: It starts the restore, or says how far that is. Repeat it until it is done.
      tags: [Operator]
      security: [{ admin: [] }]
      parameters:
        - name: shard
          in: path
          required: true
          schema: { type: integer }
          example: 1000
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [accept_data_loss]
              properties:
                accept_data_loss: { type: boolean, description: It must be true. }
                accept_older:
                  type: boolean
                  description: Take what the backup has, though it ends early or has damaged objects.
            example: { accept_data_loss: true }
      responses:
        "200":
          description: Under way, or done.
          content:
            application/json:
              schema:
                type: object
                required: [shard, done, bytes, total_bytes, as_of, missing]
                properties:
                  shard: { type: integer }
                  done: { type: boolean, description: The shard has a leader. }
                  bytes: { type: integer, description: How much of the backup has been loaded. }
                  total_bytes: { type: integer }
                  as_of:
                    type: [string, "null"]
                    format: date-time
                    description: When its last change was backed up.
                  missing:
                    type: array
                    items: { type: string }
                    description: What the backup lacked, if `accept_older` let the restore go on.
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "404": { $ref: "#/components/responses/NotFound" }
        "409": { $ref: "#/components/responses/Conflict" }
        default: { $ref: "#/components/responses/Failure" }

  /admin/v1/caches:
    delete:
      operationId: emptyCaches
      summary: Have this edge forget every route and token that it has cached
      tags: [Operator]
      security: [{ admin: [] }]
      responses:
        "200":
          description: The edge looks each database up again at its next query.
          content:
            application/json:
              schema: { type: object }
        "401": { $ref: "#/components/responses/Unauthorized" }
        default: { $ref: "#/components/responses/Failure" }

  /admin/v1/quarantine/{id}:
    delete:
      operationId: releaseDatabase
      summary: Let a database whose SQL crashed a host run SQL again
      tags: [Operator]
      security: [{ admin: [] }]
      parameters:
        - name: id
          in: path
          required: true
          schema: { type: string }
          example: 0b1f6c2e-7d0a-4c57-9a3e-5f2d8c41b6e9
      responses:
        "200":
          description: No host keeps it in quarantine, except perhaps those that did not answer.
          content:
            application/json:
              schema:
                type: object
                required: [id, unreachable]
                properties:
                  id: { type: string }
                  unreachable: { type: array, items: { type: string } }
        "401": { $ref: "#/components/responses/Unauthorized" }
        default: { $ref: "#/components/responses/Failure" }

  /admin/v1/nodes/{node}:
    put:
      operationId: putNode
      summary: Add a node, change its address, or drain it
      tags: [Operator]
      security: [{ admin: [] }]
      parameters: [{ $ref: "#/components/parameters/node" }]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [site, region, roles, host, port]
              properties:
                site: { type: string }
                region: { type: string }
                roles:
                  type: array
                  items: { type: string, enum: [edge, routing, host, control] }
                host: { type: string }
                port: { type: integer }
                drain: { type: boolean }
                revision: { type: integer }
            example:
              site: site-1
              region: region-1
              roles: [edge]
              host: b.site-1.example.com
              port: 7100
      responses:
        "200":
          description: Done.
          content:
            application/json: { schema: { $ref: "#/components/schemas/NodeChange" } }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "409": { $ref: "#/components/responses/Conflict" }
        default: { $ref: "#/components/responses/Failure" }
    delete:
      operationId: removeNode
      summary: Remove a drained node
      tags: [Operator]
      security: [{ admin: [] }]
      parameters: [{ $ref: "#/components/parameters/node" }]
      responses:
        "200":
          description: Done.
          content:
            application/json: { schema: { $ref: "#/components/schemas/NodeChange" } }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "404": { $ref: "#/components/responses/NotFound" }
        "409": { $ref: "#/components/responses/Conflict" }
        default: { $ref: "#/components/responses/Failure" }

  /admin/v1/audit:
    get:
      operationId: audit
      summary: List management calls, newest first
      tags: [Operator]
      security: [{ admin: [] }]
      parameters:
        - { $ref: "#/components/parameters/organization" }
        - name: caller
          in: query
          schema: { type: string, enum: [operator, account, denied, expiry] }
        - { name: database, in: query, schema: { type: string } }
        - { name: method, in: query, schema: { type: string, enum: [POST, PUT, PATCH, DELETE] } }
        - { $ref: "#/components/parameters/limit" }
        - { $ref: "#/components/parameters/cursor" }
      responses:
        "200":
          description: Done.
          content:
            application/json: { schema: { $ref: "#/components/schemas/AuditPage" } }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        default: { $ref: "#/components/responses/Failure" }

  /v1/auth/api-tokens/{token}:
    post:
      operationId: createApiToken
      summary: Make an API token
      tags: [Organization]
      security: [{ api: [] }]
      parameters: [{ $ref: "#/components/parameters/token" }]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              description: With any field but organization, the token is narrow.
              properties:
                organization: { type: string, description: It can only be the caller's. }
                group: { type: string, description: It reaches only this group. That needs scopes. }
                scopes: { $ref: "#/components/schemas/Scopes" }
                prefix:
                  { type: string, description: It reaches only databases whose names start so. }
                expiration:
                  type: string
                  description: never, or a duration such as 2w1d30m. It ends with its minter at the latest.
            example: { group: default, scopes: [read, "db:create"], prefix: shop-, expiration: 1d }
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema:
                type: object
                required: [name, id, created_at, token]
                properties:
                  name: { type: string }
                  id: { type: string }
                  created_at: { type: string, format: date-time }
                  token: { type: string }
                  group: { type: string }
                  scopes: { $ref: "#/components/schemas/Scopes" }
                  prefix: { type: string }
                  expires_at: { type: string, format: date-time }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "409": { $ref: "#/components/responses/Conflict" }
        default: { $ref: "#/components/responses/Failure" }
    delete:
      operationId: revokeApiToken
      summary: Revoke one
      tags: [Organization]
      security: [{ api: [] }]
      parameters: [{ $ref: "#/components/parameters/token" }]
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema:
                type: object
                required: [token]
                properties: { token: { type: string } }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NotFound" }
        default: { $ref: "#/components/responses/Failure" }

  /v1/auth/api-tokens:
    get:
      operationId: listApiTokens
      summary: List the API tokens
      tags: [Organization]
      security: [{ api: [] }]
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema:
                type: object
                required: [tokens]
                properties:
                  tokens:
                    type: array
                    items:
                      type: object
                      required: [name, id, created_at]
                      properties:
                        name: { type: string }
                        id: { type: string }
                        created_at: { type: string, format: date-time }
                        group: { type: string }
                        scopes: { $ref: "#/components/schemas/Scopes" }
                        prefix: { type: string }
                        expires_at: { type: string, format: date-time }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        default: { $ref: "#/components/responses/Failure" }

  /v1/auth/validate:
    get:
      operationId: validate
      summary: Check the caller's API token
      tags: [Organization]
      security: [{ api: [] }]
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema:
                type: object
                required: [exp]
                properties:
                  { exp: { type: integer, description: "In seconds from 1970, or -1 for never." } }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        default: { $ref: "#/components/responses/Failure" }

  /v1/auth/api-tokens/validate:
    get:
      operationId: validateApiToken
      summary: The same
      tags: [Organization]
      security: [{ api: [] }]
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema:
                type: object
                required: [exp]
                properties: { exp: { type: integer } }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        default: { $ref: "#/components/responses/Failure" }

  /v1/locations:
    get:
      operationId: listLocations
      summary: The sites that hold databases, each with its region
      tags: [Organization]
      security: [{ api: [] }]
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema:
                type: object
                required: [locations]
                properties:
                  locations: { type: object, additionalProperties: { type: string } }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        default: { $ref: "#/components/responses/Failure" }

  /v1/organizations:
    get:
      operationId: listOwnOrganization
      summary: The token's organization, in a list
      tags: [Organization]
      security: [{ api: [] }]
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema:
                type: object
                required: [organizations]
                properties:
                  organizations:
                    type: array
                    items: { $ref: "#/components/schemas/Organization" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        default: { $ref: "#/components/responses/Failure" }

  /v1/organizations/{org}:
    get:
      operationId: getOwnOrganization
      summary: Show the organization
      tags: [Organization]
      security: [{ api: [] }]
      parameters: [{ $ref: "#/components/parameters/org" }]
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema:
                type: object
                required: [organization]
                properties: { organization: { $ref: "#/components/schemas/Organization" } }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        default: { $ref: "#/components/responses/Failure" }
    patch:
      operationId: configureOwnOrganization
      summary: Change what the organization may set itself
      tags: [Organization]
      security: [{ api: [] }]
      parameters: [{ $ref: "#/components/parameters/org" }]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [accept_pushes]
              properties:
                accept_pushes: { $ref: "#/components/schemas/AcceptPushes" }
            example: { accept_pushes: true }
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema:
                type: object
                required: [organization]
                properties: { organization: { $ref: "#/components/schemas/Organization" } }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        default: { $ref: "#/components/responses/Failure" }

  /v1/organizations/{org}/usage:
    get:
      operationId: getUsage
      summary: Its usage, in all or in a period of whole hours
      tags: [Organization]
      security: [{ api: [] }]
      parameters:
        - { $ref: "#/components/parameters/org" }
        - { $ref: "#/components/parameters/from" }
        - { $ref: "#/components/parameters/to" }
        - { $ref: "#/components/parameters/prefix" }
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema:
                type: object
                required: [organization]
                properties:
                  organization:
                    type: object
                    required: [usage]
                    properties:
                      usage: { $ref: "#/components/schemas/Usage" }
                      complete: { $ref: "#/components/schemas/Complete" }
                      from: { type: string, format: date-time }
                      to: { type: string, format: date-time }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        default: { $ref: "#/components/responses/Failure" }

  /v1/organizations/{org}/usage/databases:
    get:
      operationId: listUsage
      summary: Its databases' usage, deleted ones included, by name or the highest first
      tags: [Organization]
      security: [{ api: [] }]
      parameters:
        - { $ref: "#/components/parameters/org" }
        - { $ref: "#/components/parameters/from" }
        - { $ref: "#/components/parameters/to" }
        - { name: group, in: query, schema: { type: string } }
        - name: order
          in: query
          schema:
            type: string
            enum:
              [
                name,
                writes,
                rows_written,
                rows_read,
                requests,
                cpu_ms,
                egress_bytes,
                storage_bytes,
                history_bytes,
              ]
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 10000 } }
        - { name: cursor, in: query, schema: { type: string } }
        - { $ref: "#/components/parameters/prefix" }
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema:
                type: object
                required: [usage, folded, databases, next_cursor]
                properties:
                  usage: { $ref: "#/components/schemas/Usage" }
                  folded:
                    description: The part of the usage that is from deleted databases which are no longer listed.
                    oneOf: [{ $ref: "#/components/schemas/Usage" }, { type: "null" }]
                  complete: { $ref: "#/components/schemas/Complete" }
                  from: { type: string, format: date-time }
                  to: { type: string, format: date-time }
                  next_cursor: { type: [string, "null"] }
                  databases:
                    type: array
                    items:
                      type: object
                      required: [uuid, name, group, created_at, deleted, usage]
                      properties:
                        uuid: { type: string }
                        name: { type: string }
                        group: { type: string }
                        created_at: { type: string, format: date-time }
                        deleted: { type: boolean }
                        usage: { $ref: "#/components/schemas/Usage" }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        default: { $ref: "#/components/responses/Failure" }

  /v1/organizations/{org}/usage/statements:
    get:
      operationId: listSlowStatements
      summary: Its slowest statements of the last day, without their arguments
      tags: [Organization]
      security: [{ api: [] }]
      parameters:
        - { $ref: "#/components/parameters/org" }
        - { name: database, in: query, schema: { type: string } }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 200 } }
        - { $ref: "#/components/parameters/prefix" }
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema:
                type: object
                required: [statements]
                properties:
                  statements:
                    type: array
                    items:
                      type: object
                      required: [database, sql, runs, longest_ms, total_ms, rows_read, last_at]
                      properties:
                        database: { type: string }
                        sql: { type: string }
                        runs: { type: integer }
                        longest_ms: { type: number }
                        total_ms: { type: number }
                        rows_read: { type: integer }
                        last_at: { type: string, format: date-time }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        default: { $ref: "#/components/responses/Failure" }

  /v1/organizations/{org}/groups/{group}/usage:
    get:
      operationId: getGroupUsage
      summary: A group's usage, its deleted databases included
      tags: [Organization]
      security: [{ api: [] }]
      parameters:
        - { $ref: "#/components/parameters/org" }
        - { $ref: "#/components/parameters/group" }
        - { $ref: "#/components/parameters/from" }
        - { $ref: "#/components/parameters/to" }
        - { $ref: "#/components/parameters/prefix" }
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema:
                type: object
                required: [group]
                properties:
                  group:
                    type: object
                    required: [name, usage]
                    properties:
                      name: { type: string }
                      usage: { $ref: "#/components/schemas/Usage" }
                      complete: { $ref: "#/components/schemas/Complete" }
                      from: { type: string, format: date-time }
                      to: { type: string, format: date-time }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NotFound" }
        default: { $ref: "#/components/responses/Failure" }

  /v1/organizations/{org}/groups:
    post:
      operationId: createGroup
      summary: Create a group
      tags: [Organization]
      security: [{ api: [] }]
      parameters: [{ $ref: "#/components/parameters/org" }]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name]
              properties:
                name: { type: string }
                location:
                  type: string
                  description: The site that its databases are pinned to.
            example: { name: previews, location: site-1 }
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema:
                type: object
                required: [group]
                properties: { group: { $ref: "#/components/schemas/Group" } }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "409": { $ref: "#/components/responses/Conflict" }
        default: { $ref: "#/components/responses/Failure" }
    get:
      operationId: listGroups
      summary: List groups
      tags: [Organization]
      security: [{ api: [] }]
      parameters: [{ $ref: "#/components/parameters/org" }]
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema:
                type: object
                required: [groups]
                properties:
                  groups: { type: array, items: { $ref: "#/components/schemas/Group" } }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        default: { $ref: "#/components/responses/Failure" }

  /v1/organizations/{org}/groups/{group}:
    get:
      operationId: getGroup
      summary: Show a group
      tags: [Organization]
      security: [{ api: [] }]
      parameters:
        - { $ref: "#/components/parameters/org" }
        - { $ref: "#/components/parameters/group" }
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema:
                type: object
                required: [group]
                properties: { group: { $ref: "#/components/schemas/Group" } }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NotFound" }
        default: { $ref: "#/components/responses/Failure" }
    delete:
      operationId: deleteGroup
      summary: Delete an empty group
      tags: [Organization]
      security: [{ api: [] }]
      parameters:
        - { $ref: "#/components/parameters/org" }
        - name: group
          in: path
          required: true
          schema: { type: string }
          example: previews
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema:
                type: object
                required: [group]
                properties: { group: { $ref: "#/components/schemas/Group" } }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NotFound" }
        default: { $ref: "#/components/responses/Failure" }

  /v1/organizations/{org}/groups/{group}/auth/tokens:
    post:
      operationId: mintGroupToken
      summary: Mint a token for its databases
      tags: [Organization]
      security: [{ api: [] }]
      parameters:
        - { $ref: "#/components/parameters/org" }
        - { $ref: "#/components/parameters/group" }
        - { $ref: "#/components/parameters/authorization" }
        - { $ref: "#/components/parameters/expiration" }
        - { $ref: "#/components/parameters/foreign_keys" }
      requestBody:
        content:
          application/json:
            schema: { $ref: "#/components/schemas/Mint" }
            example: { fine_grained_permissions: [{ t: [orders], a: [data_read] }] }
      responses:
        "200":
          description: Done.
          content: { application/json: { schema: { $ref: "#/components/schemas/Token" } } }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NotFound" }
        default: { $ref: "#/components/responses/Failure" }

  /v1/organizations/{org}/groups/{group}/auth/rotate:
    post:
      operationId: rotateGroupTokens
      summary: Void its tokens
      tags: [Organization]
      security: [{ api: [] }]
      parameters:
        - { $ref: "#/components/parameters/org" }
        - { $ref: "#/components/parameters/group" }
      responses:
        "200":
          description: Done.
          content: { application/json: { schema: { type: object, properties: {} } } }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NotFound" }
        default: { $ref: "#/components/responses/Failure" }

  /v1/organizations/{org}/databases:
    post:
      operationId: createDatabase
      summary: Create a database or a branch
      tags: [Organization]
      security: [{ api: [] }]
      parameters:
        - { $ref: "#/components/parameters/org" }
        - { $ref: "#/components/parameters/key" }
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name]
              properties:
                name: { type: string }
                group:
                  type: string
                  description: If left out, a branch of a pinned database joins that database's group, and any other database joins `default`.
                location: { type: string, description: It can only be the group's. }
                token: { type: boolean, description: Also give a token for it. }
                size_limit:
                  type: [string, integer]
                  description: Bytes, or a size such as 256mb.
                accept_pushes: { $ref: "#/components/schemas/AcceptPushes" }
                requests_per_second: { $ref: "#/components/schemas/RequestsPerSecond" }
                request_millis: { $ref: "#/components/schemas/RequestMillis" }
                quota: { $ref: "#/components/schemas/Quota" }
                expiration:
                  type: string
                  description: never, or a duration such as 7d, after which it is deleted.
                seed:
                  type: object
                  required: [type]
                  properties:
                    type: { type: string, enum: [database, database_upload] }
                    name: { type: string }
                    value: { type: string, description: The same as name. }
                    timestamp: { type: string, format: date-time }
                    checkpoint:
                      { type: string, description: "In place of timestamp, one of the source's." }
                    schema_only: { type: boolean, description: "The source's schema, and no rows." }
            example:
              name: shop-preview
              group: default
              token: true
              seed: { type: database, name: shop }
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema:
                type: object
                required: [database]
                properties:
                  database: { $ref: "#/components/schemas/Database" }
                  jwt: { type: string }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "409": { $ref: "#/components/responses/Conflict" }
        default: { $ref: "#/components/responses/Failure" }
    get:
      operationId: listDatabases
      summary: List databases; whole, unless limit or cursor asks for a page
      tags: [Organization]
      security: [{ api: [] }]
      parameters:
        - { $ref: "#/components/parameters/org" }
        - { name: group, in: query, schema: { type: string } }
        - name: parent
          in: query
          description: Only the branches of the database with this DbId, which may be deleted.
          schema: { type: string }
        - name: limit
          in: query
          schema: { type: integer, minimum: 1, maximum: 1000 }
          example: 100
        - { $ref: "#/components/parameters/cursor" }
        - { $ref: "#/components/parameters/prefix" }
      responses:
        "200":
          description: Done.
          content: { application/json: { schema: { $ref: "#/components/schemas/DatabaseList" } } }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        default: { $ref: "#/components/responses/Failure" }

  /v1/organizations/{org}/databases/{name}/checkpoints:
    post:
      operationId: createCheckpoint
      summary: Name its present commit, with no copy
      tags: [Organization]
      security: [{ api: [] }]
      parameters:
        - { $ref: "#/components/parameters/org" }
        - { $ref: "#/components/parameters/name" }
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name]
              properties: { name: { type: string } }
            example: { name: before-migration }
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema:
                type: object
                required: [checkpoint]
                properties:
                  checkpoint: { $ref: "#/components/schemas/Checkpoint" }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NotFound" }
        "409": { $ref: "#/components/responses/Conflict" }
        default: { $ref: "#/components/responses/Failure" }
    get:
      operationId: listCheckpoints
      summary: List its checkpoints, oldest first
      tags: [Organization]
      security: [{ api: [] }]
      parameters:
        - { $ref: "#/components/parameters/org" }
        - { $ref: "#/components/parameters/name" }
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema:
                type: object
                required: [checkpoints]
                properties:
                  checkpoints: { type: array, items: { $ref: "#/components/schemas/Checkpoint" } }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NotFound" }
        default: { $ref: "#/components/responses/Failure" }

  /v1/organizations/{org}/databases/{name}/checkpoints/{checkpoint}:
    delete:
      operationId: deleteCheckpoint
      summary: Delete a checkpoint
      tags: [Organization]
      security: [{ api: [] }]
      parameters:
        - { $ref: "#/components/parameters/org" }
        - { $ref: "#/components/parameters/name" }
        - {
            name: checkpoint,
            in: path,
            required: true,
            schema: { type: string },
            example: before-migration,
          }
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema:
                type: object
                required: [checkpoint]
                properties:
                  checkpoint: { type: string }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NotFound" }
        default: { $ref: "#/components/responses/Failure" }

  /v1/organizations/{org}/databases/{name}:
    get:
      operationId: getDatabase
      summary: Show a database
      tags: [Organization]
      security: [{ api: [] }]
      parameters:
        - { $ref: "#/components/parameters/org" }
        - { $ref: "#/components/parameters/name" }
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema:
                type: object
                required: [database]
                properties: { database: { $ref: "#/components/schemas/Database" } }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NotFound" }
        default: { $ref: "#/components/responses/Failure" }
    delete:
      operationId: deleteDatabase
      summary: Delete a database
      tags: [Organization]
      security: [{ api: [] }]
      parameters:
        - { $ref: "#/components/parameters/org" }
        - { $ref: "#/components/parameters/name" }
        - { $ref: "#/components/parameters/key" }
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema:
                type: object
                required: [database]
                properties: { database: { type: string } }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NotFound" }
        default: { $ref: "#/components/responses/Failure" }

  /v1/organizations/{org}/databases/{name}/branches:
    get:
      operationId: listOwnBranches
      summary: List its branches, as databases are listed
      tags: [Organization]
      security: [{ api: [] }]
      parameters:
        - { $ref: "#/components/parameters/org" }
        - { $ref: "#/components/parameters/name" }
        - { name: group, in: query, schema: { type: string } }
        - { $ref: "#/components/parameters/limit" }
        - { $ref: "#/components/parameters/cursor" }
        - { $ref: "#/components/parameters/prefix" }
      responses:
        "200":
          description: Done.
          content: { application/json: { schema: { $ref: "#/components/schemas/DatabaseList" } } }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NotFound" }
        default: { $ref: "#/components/responses/Failure" }

  /v1/organizations/{org}/databases/{name}/configuration:
    get:
      operationId: getConfiguration
      summary: Show its settings
      tags: [Organization]
      security: [{ api: [] }]
      parameters:
        - { $ref: "#/components/parameters/org" }
        - { $ref: "#/components/parameters/name" }
      responses:
        "200":
          description: Done.
          content:
            application/json: { schema: { $ref: "#/components/schemas/Configuration" } }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NotFound" }
        default: { $ref: "#/components/responses/Failure" }
    patch:
      operationId: configureDatabase
      summary: Change its settings
      tags: [Organization]
      security: [{ api: [] }]
      parameters:
        - { $ref: "#/components/parameters/org" }
        - { $ref: "#/components/parameters/name" }
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                size_limit: { type: [string, integer] }
                block_reads: { type: boolean }
                read_regions: { $ref: "#/components/schemas/ReadRegions" }
                block_writes: { type: boolean }
                accept_pushes: { $ref: "#/components/schemas/AcceptPushes" }
                delete_protection: { type: boolean }
                requests_per_second: { $ref: "#/components/schemas/RequestsPerSecond" }
                request_millis: { $ref: "#/components/schemas/RequestMillis" }
                quota: { $ref: "#/components/schemas/Quota" }
                expiration: { type: string, description: "From now, or never." }
            example: { size_limit: 256mb }
      responses:
        "200":
          description: Done.
          content:
            application/json: { schema: { $ref: "#/components/schemas/Configuration" } }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NotFound" }
        default: { $ref: "#/components/responses/Failure" }

  /v1/organizations/{org}/databases/{name}/usage:
    get:
      operationId: getDatabaseUsage
      summary: Its usage, in all or in a period, which a deleted one has too
      tags: [Organization]
      security: [{ api: [] }]
      parameters:
        - { $ref: "#/components/parameters/org" }
        - { $ref: "#/components/parameters/name" }
        - { $ref: "#/components/parameters/from" }
        - { $ref: "#/components/parameters/to" }
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema:
                type: object
                required: [database]
                properties:
                  database:
                    type: object
                    required: [uuid, usage, total, instances]
                    properties:
                      uuid: { type: string }
                      usage: { $ref: "#/components/schemas/Usage" }
                      total: { $ref: "#/components/schemas/Usage" }
                      instances: { type: array, maxItems: 0 }
                      from: { type: string, format: date-time }
                      to: { type: string, format: date-time }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NotFound" }
        default: { $ref: "#/components/responses/Failure" }

  /v1/organizations/{org}/databases/{name}/auth/tokens:
    post:
      operationId: mintDatabaseToken
      summary: Mint a token for it
      tags: [Organization]
      security: [{ api: [] }]
      parameters:
        - { $ref: "#/components/parameters/org" }
        - { $ref: "#/components/parameters/name" }
        - { $ref: "#/components/parameters/authorization" }
        - { $ref: "#/components/parameters/expiration" }
        - { $ref: "#/components/parameters/foreign_keys" }
      requestBody:
        content:
          application/json:
            schema: { $ref: "#/components/schemas/Mint" }
            example: { fine_grained_permissions: [{ t: [orders], a: [data_read] }] }
      responses:
        "200":
          description: Done.
          content: { application/json: { schema: { $ref: "#/components/schemas/Token" } } }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NotFound" }
        default: { $ref: "#/components/responses/Failure" }

  /v1/organizations/{org}/databases/{name}/restore:
    post:
      operationId: restoreDatabase
      summary: Give it the content of an earlier moment, or of another database
      description: One commit. Its id, URL, tokens and history stay, and its open transactions fail.
      tags: [Organization]
      security: [{ api: [] }]
      parameters:
        - { $ref: "#/components/parameters/org" }
        - { $ref: "#/components/parameters/name" }
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              minProperties: 1
              properties:
                source: { type: string, description: "By default, the database itself." }
                timestamp: { type: string, format: date-time, description: "By default, now." }
                checkpoint:
                  { type: string, description: "In place of timestamp, one of the source's." }
            example: { source: shop }
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema:
                type: object
                required: [database]
                properties:
                  database: { type: string }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NotFound" }
        default: { $ref: "#/components/responses/Failure" }

  /v1/organizations/{org}/databases/{name}/auth/rotate:
    post:
      operationId: rotateDatabaseTokens
      summary: Void its tokens
      tags: [Organization]
      security: [{ api: [] }]
      parameters:
        - { $ref: "#/components/parameters/org" }
        - { $ref: "#/components/parameters/name" }
      responses:
        "200":
          description: Done.
          content: { application/json: { schema: { type: object, properties: {} } } }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NotFound" }
        default: { $ref: "#/components/responses/Failure" }

  /v1/organizations/{org}/jobs:
    post:
      operationId: createJob
      summary: Run one script on many databases
      description: On each database it is one transaction, which is applied exactly once.
      tags: [Organization]
      security: [{ api: [] }]
      parameters:
        - { $ref: "#/components/parameters/org" }
        - { $ref: "#/components/parameters/key" }
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [select, sql]
              properties:
                select:
                  type: object
                  description: A database must match every field. An empty object selects all.
                  properties:
                    group: { type: string }
                    prefix: { type: string }
                    names: { type: array, items: { type: string } }
                sql: { type: string }
                read_only: { type: boolean, description: "Keep the last statement's rows." }
                if_user_version: { type: integer, minimum: 0, description: Skip the others. }
                dry_run: { type: boolean, description: Roll every transaction back. }
                canary: { type: integer, minimum: 0, description: So many must succeed first. }
                max_failures: { type: integer, minimum: 0, description: "By default, any number." }
            example: { select: { prefix: shop }, sql: SELECT 1 AS n, read_only: true }
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/JobAnswer" }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        default: { $ref: "#/components/responses/Failure" }
    get:
      operationId: listJobs
      summary: List the latest jobs, newest first
      tags: [Organization]
      security: [{ api: [] }]
      parameters:
        - { $ref: "#/components/parameters/org" }
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/JobList" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        default: { $ref: "#/components/responses/Failure" }

  /v1/organizations/{org}/jobs/{job}:
    get:
      operationId: getJob
      summary: Show how far a job has come
      tags: [Organization]
      security: [{ api: [] }]
      parameters:
        - { $ref: "#/components/parameters/org" }
        - { $ref: "#/components/parameters/job" }
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/JobAnswer" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NotFound" }
        default: { $ref: "#/components/responses/Failure" }

  /v1/organizations/{org}/jobs/{job}/results:
    get:
      operationId: listJobResults
      summary: List what became of each database, in order of name
      tags: [Organization]
      security: [{ api: [] }]
      parameters:
        - { $ref: "#/components/parameters/org" }
        - { $ref: "#/components/parameters/job" }
        - { name: status, in: query, schema: { type: string, enum: [done, failed, skipped] } }
        - name: limit
          in: query
          schema: { type: integer, minimum: 1, maximum: 1000, default: 50 }
        - { $ref: "#/components/parameters/cursor" }
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/JobResults" }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NotFound" }
        default: { $ref: "#/components/responses/Failure" }

  /v1/organizations/{org}/jobs/{job}/reduce:
    post:
      operationId: reduceJob
      summary: Query the table `results` of a read-only job's rows
      description: Its first column is `database`. A job that still runs gives 409.
      tags: [Organization]
      security: [{ api: [] }]
      parameters:
        - { $ref: "#/components/parameters/org" }
        - { $ref: "#/components/parameters/job" }
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [sql]
              properties:
                sql: { type: string }
            example: { sql: SELECT sum(n) FROM results }
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema:
                type: object
                required: [columns, rows]
                properties:
                  columns: { type: array, items: { type: string } }
                  rows:
                    type: array
                    items: { type: array, items: { $ref: "#/components/schemas/Value" } }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NotFound" }
        default: { $ref: "#/components/responses/Failure" }

  /v1/organizations/{org}/jobs/{job}/cancel:
    post:
      operationId: cancelJob
      summary: Start it on no more databases
      tags: [Organization]
      security: [{ api: [] }]
      parameters:
        - { $ref: "#/components/parameters/org" }
        - { $ref: "#/components/parameters/job" }
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/JobAnswer" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NotFound" }
        default: { $ref: "#/components/responses/Failure" }

  /v1/organizations/{org}/jobs/{job}/retry:
    post:
      operationId: retryJob
      summary: Run it on the databases that failed or were not reached
      description: A job that still runs gives 409.
      tags: [Organization]
      security: [{ api: [] }]
      parameters:
        - { $ref: "#/components/parameters/org" }
        - { $ref: "#/components/parameters/job" }
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/JobAnswer" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NotFound" }
        default: { $ref: "#/components/responses/Failure" }

  /db/{org}/{name}/v1/upload:
    post:
      operationId: upload
      summary: Fill an empty database from a SQLite file or a dump
      tags: [Queries]
      security: [{ query: [] }]
      parameters:
        - { $ref: "#/components/parameters/org" }
        - name: name
          in: path
          required: true
          schema: { type: string }
          example: imported
        - name: quoted_line_ends
          in: query
          description: How to read a line end in a value, if all of a dump's lines end in CRLF or CR.
          schema: { type: string, enum: [refuse, lf, keep], default: refuse }
      requestBody:
        required: true
        content:
          application/octet-stream: { example: CREATE TABLE orders (id INTEGER PRIMARY KEY); }
      responses:
        "200": { description: Done. }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NotFound" }
        "409": { $ref: "#/components/responses/Conflict" }
        default: { $ref: "#/components/responses/Failure" }

  /db/{org}/{name}/export:
    get:
      operationId: export
      summary: The database as a SQLite file
      tags: [Queries]
      security: [{ query: [] }]
      parameters:
        - { $ref: "#/components/parameters/org" }
        - { $ref: "#/components/parameters/name" }
      responses:
        "200": { description: Done., content: { application/vnd.sqlite3: {} } }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NotFound" }
        default: { $ref: "#/components/responses/Failure" }

  /db/{org}/{name}/call/{operation}:
    post:
      operationId: callOperation
      summary: Run a stored operation's steps in one transaction
      description: An error of SQL is a 400 with only its code. That of require() has the code REQUIREMENT_FAILED, and its message.
      tags: [End users]
      security: [{ user: [] }, { app: [] }]
      parameters:
        - { $ref: "#/components/parameters/org" }
        - { $ref: "#/components/parameters/name" }
        - { name: operation, in: path, required: true, schema: { type: string }, example: order }
        - { $ref: "#/components/parameters/key" }
      requestBody:
        content:
          application/json:
            schema:
              {
                type: object,
                description: 'A value for each :name of its steps. A blob is {"base64": TEXT}.',
              }
            example: { id: 1 }
      responses:
        "200":
          description: The last step's result.
          content:
            application/json:
              schema:
                type: object
                required: [columns, rows, rows_affected]
                properties:
                  columns: { type: array, items: { type: string } }
                  rows: { type: array, items: { type: array } }
                  rows_affected: { type: integer }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NotFound" }
        default: { $ref: "#/components/responses/Failure" }

  /db/{org}/{name}/sign-in:
    post:
      operationId: signIn
      summary: Exchange an outside provider's JWT for a user token
      tags: [End users]
      security: [{ app: [] }]
      parameters:
        - { $ref: "#/components/parameters/org" }
        - { $ref: "#/components/parameters/name" }
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/Token" }
            example: { jwt: eyJhbGciOiJFZERTQSJ9.e30.c2lnbmVk }
      responses:
        "200":
          description: It lasts 15 minutes, or until the JWT or the app key expires.
          content:
            application/json:
              schema:
                type: object
                required: [jwt, expires_at]
                properties:
                  jwt: { type: string }
                  expires_at: { type: string, format: date-time }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        default: { $ref: "#/components/responses/Failure" }

  /db/{org}/{name}/insights:
    get:
      operationId: insights
      summary: What each of the database's statements has cost
      tags: [Queries]
      security: [{ query: [] }]
      parameters:
        - { $ref: "#/components/parameters/org" }
        - { $ref: "#/components/parameters/name" }
        - { name: order, in: query, schema: { enum: [total_ms, runs, rows_read] } }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 200 } }
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema:
                type: object
                required: [statements]
                properties:
                  statements: { type: array, items: { $ref: "#/components/schemas/Insight" } }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NotFound" }
        default: { $ref: "#/components/responses/Failure" }

  /db/{org}/{name}/dump:
    get:
      operationId: dump
      summary: The database as SQL
      tags: [Queries]
      security: [{ query: [] }]
      parameters:
        - { $ref: "#/components/parameters/org" }
        - { $ref: "#/components/parameters/name" }
      responses:
        "200": { description: Done., content: { text/plain: {} } }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NotFound" }
        default: { $ref: "#/components/responses/Failure" }

  /db/{org}/{name}/changes:
    get:
      operationId: changes
      summary: Hear which tables change
      description: Server-sent events. `change` has `tables`, `reset` means that any table may have changed, and `error` ends the stream.
      tags: [Queries]
      security: [{ query: [] }]
      parameters:
        - name: tables
          in: query
          description: Names with commas between them. The default is every table that the token may read.
          schema: { type: string }
        - name: Last-Event-ID
          in: header
          description: The id to go on from.
          schema: { type: string }
        - name: auth_token
          in: query
          description: The token, for a client that can set no header.
          schema: { type: string }
        - { $ref: "#/components/parameters/org" }
        - { $ref: "#/components/parameters/name" }
      responses:
        "200": { description: Done., content: { text/event-stream: {} } }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NotFound" }
        default: { $ref: "#/components/responses/Failure" }

  /db/{org}/{name}/beta/listen:
    get:
      operationId: listen
      summary: Hear how many of a table's rows each commit changes
      description: Server-sent events, as sqld's. `changes` has the counts `insert`, `update` and `delete`, without those that are 0.
      tags: [Queries]
      security: [{ query: [] }]
      parameters:
        - name: table
          in: query
          description: The table.
          schema: { type: string }
          required: true
          example: orders
        - name: action
          in: query
          description: Only the commits that do one of these.
          schema: { type: array, items: { enum: [insert, update, delete] } }
        - name: auth_token
          in: query
          description: The token, for a client that can set no header.
          schema: { type: string }
        - { $ref: "#/components/parameters/org" }
        - { $ref: "#/components/parameters/name" }
      responses:
        "200": { description: Done., content: { text/event-stream: {} } }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NotFound" }
        default: { $ref: "#/components/responses/Failure" }

  /db/{org}/{name}/info:
    get:
      operationId: replicaInfo
      summary: Begin an embedded replica
      description: For libSQL's `syncUrl`. Each answer has a new `current_generation`, which is that replica's own. A request with neither `User-Agent` nor `Accept`, as libSQL's is, gets one even if the database is missing, and its next call gets the 404.
      tags: [Queries]
      security: [{ query: [] }]
      parameters:
        - { $ref: "#/components/parameters/org" }
        - { $ref: "#/components/parameters/name" }
      responses:
        "200": { description: Done., content: { application/json: {} } }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NotFound" }
        default: { $ref: "#/components/responses/Failure" }

  /db/{org}/{name}/export/{generation}:
    get:
      operationId: replicaExport
      summary: An embedded replica's first file
      description: The database as it was when this was first asked for the generation.
      tags: [Queries]
      security: [{ query: [] }]
      parameters:
        - name: generation
          in: path
          description: What `info` gave the replica, or a later one that it was sent on to.
          schema: { type: integer }
          required: true
          example: 1
        - { $ref: "#/components/parameters/org" }
        - { $ref: "#/components/parameters/name" }
      responses:
        "200": { description: Done., content: { application/vnd.sqlite3: {} } }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NotFound" }
        default: { $ref: "#/components/responses/Failure" }

  /db/{org}/{name}/sync/{generation}/{from}/{until}:
    get:
      operationId: replicaFrames
      summary: The frames that an embedded replica lacks
      description: One whole transaction of WAL frames, however many that takes. With none to send, the answer is 400 with the `generation` to ask next.
      tags: [Queries]
      security: [{ query: [] }]
      parameters:
        - name: generation
          in: path
          description: What `info` gave the replica, or a later one that it was sent on to.
          schema: { type: integer }
          required: true
          example: 2
        - name: from
          in: path
          description: The first frame, counted from 1.
          schema: { type: integer }
          required: true
          example: 1
        - name: until
          in: path
          description: It must be above `from`.
          schema: { type: integer }
          required: true
          example: 129
        - { $ref: "#/components/parameters/org" }
        - { $ref: "#/components/parameters/name" }
      responses:
        "200": { description: Done., content: { application/octet-stream: {} } }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NotFound" }
        default: { $ref: "#/components/responses/Failure" }

  /db/{org}/{name}/pull-updates:
    post:
      operationId: pullUpdates
      summary: The pages that a replica of @tursodatabase/sync lacks
      description: The request and the answer are Turso's protobuf messages. An empty request asks for every page.
      tags: [Queries]
      security: [{ query: [] }]
      parameters:
        - { $ref: "#/components/parameters/org" }
        - { $ref: "#/components/parameters/name" }
      responses:
        "200": { description: Done., content: { application/protobuf: {} } }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NotFound" }
        default: { $ref: "#/components/responses/Failure" }

  /db/{org}/{name}/v2:
    get:
      operationId: probeV2
      summary: Say that this version of Hrana is spoken
      tags: [Queries]
      security: []
      parameters:
        - { $ref: "#/components/parameters/org" }
        - { $ref: "#/components/parameters/name" }
      responses:
        "200": { description: Done. }
        default: { $ref: "#/components/responses/Failure" }

  /db/{org}/{name}/v2/pipeline:
    post:
      operationId: pipelineV2
      summary: Run a Hrana pipeline
      tags: [Queries]
      security: [{ query: [] }]
      parameters:
        - { $ref: "#/components/parameters/org" }
        - { $ref: "#/components/parameters/name" }
        - { $ref: "#/components/parameters/key" }
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/Pipeline" }
            example:
              requests:
                - { type: execute, stmt: { sql: "SELECT 1, 2.5, NULL" } }
                - { type: close }
      responses:
        "200":
          description: Done.
          content:
            application/json: { schema: { $ref: "#/components/schemas/PipelineAnswer" } }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NotFound" }
        default: { $ref: "#/components/responses/Failure" }

  /db/{org}/{name}/v2/cursor:
    post:
      operationId: cursorV2
      summary: Run a batch, and give its results as lines of JSON
      tags: [Queries]
      security: [{ query: [] }]
      parameters:
        - { $ref: "#/components/parameters/org" }
        - { $ref: "#/components/parameters/name" }
        - { $ref: "#/components/parameters/key" }
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [batch]
              properties:
                baton: { type: [string, "null"] }
                batch: { type: object, description: A Batch of Hrana. }
            example: { batch: { steps: [{ stmt: { sql: SELECT 1 } }] } }
      responses:
        "200": { description: Done., content: { application/json: {} } }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NotFound" }
        default: { $ref: "#/components/responses/Failure" }

  /db/{org}/{name}/v3:
    get:
      operationId: probeV3
      summary: Say that this version of Hrana is spoken
      tags: [Queries]
      security: []
      parameters:
        - { $ref: "#/components/parameters/org" }
        - { $ref: "#/components/parameters/name" }
      responses:
        "200": { description: Done. }
        default: { $ref: "#/components/responses/Failure" }

  /db/{org}/{name}/v1/execute:
    post:
      operationId: executeV1
      summary: Run one statement, in Hrana 1
      tags: [Queries]
      security: [{ query: [] }]
      parameters:
        - { $ref: "#/components/parameters/org" }
        - { $ref: "#/components/parameters/name" }
        - { $ref: "#/components/parameters/key" }
      requestBody:
        required: true
        content:
          application/json:
            schema: { type: object }
            example: { stmt: { sql: SELECT 1 } }
      responses:
        "200":
          description: Done.
          content:
            application/json: { schema: { type: object } }
        default: { $ref: "#/components/responses/Failure" }

  /db/{org}/{name}/v1/batch:
    post:
      operationId: batchV1
      summary: Run one batch, in Hrana 1
      tags: [Queries]
      security: [{ query: [] }]
      parameters:
        - { $ref: "#/components/parameters/org" }
        - { $ref: "#/components/parameters/name" }
        - { $ref: "#/components/parameters/key" }
      requestBody:
        required: true
        content:
          application/json:
            schema: { type: object }
            example: { batch: { steps: [{ stmt: { sql: SELECT 1 } }] } }
      responses:
        "200":
          description: Done.
          content:
            application/json: { schema: { type: object } }
        default: { $ref: "#/components/responses/Failure" }

  /db/{org}/{name}/v3/pipeline:
    post:
      operationId: pipelineV3
      summary: Run a Hrana pipeline
      tags: [Queries]
      security: [{ query: [] }]
      parameters:
        - { $ref: "#/components/parameters/org" }
        - { $ref: "#/components/parameters/name" }
        - { $ref: "#/components/parameters/key" }
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/Pipeline" }
            example:
              requests:
                - { type: execute, stmt: { sql: "SELECT 1, 2.5, NULL" } }
                - { type: close }
      responses:
        "200":
          description: Done.
          content:
            application/json: { schema: { $ref: "#/components/schemas/PipelineAnswer" } }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NotFound" }
        default: { $ref: "#/components/responses/Failure" }

  /db/{org}/{name}/v3/cursor:
    post:
      operationId: cursorV3
      summary: Run a batch, and give its results as lines of JSON
      tags: [Queries]
      security: [{ query: [] }]
      parameters:
        - { $ref: "#/components/parameters/org" }
        - { $ref: "#/components/parameters/name" }
        - { $ref: "#/components/parameters/key" }
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [batch]
              properties:
                baton: { type: [string, "null"] }
                batch: { type: object, description: A Batch of Hrana. }
            example: { batch: { steps: [{ stmt: { sql: SELECT 1 } }] } }
      responses:
        "200": { description: Done., content: { application/json: {} } }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NotFound" }
        default: { $ref: "#/components/responses/Failure" }

  /db/{org}/{name}/v3-protobuf:
    get:
      operationId: probeProtobuf
      summary: Say that this version of Hrana is spoken
      tags: [Queries]
      security: []
      parameters:
        - { $ref: "#/components/parameters/org" }
        - { $ref: "#/components/parameters/name" }
      responses:
        "200": { description: Done. }
        default: { $ref: "#/components/responses/Failure" }

  /db/{org}/{name}/v3-protobuf/pipeline:
    post:
      operationId: pipelineProtobuf
      summary: A Hrana pipeline, as protobuf
      tags: [Queries]
      security: [{ query: [] }]
      parameters:
        - { $ref: "#/components/parameters/org" }
        - { $ref: "#/components/parameters/name" }
        - { $ref: "#/components/parameters/key" }
      requestBody: { required: true, content: { application/x-protobuf: {} } }
      responses:
        "200": { description: Done., content: { application/x-protobuf: {} } }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NotFound" }
        default: { $ref: "#/components/responses/Failure" }

  /db/{org}/{name}/v3-protobuf/cursor:
    post:
      operationId: cursorProtobuf
      summary: A Hrana cursor, as protobuf
      tags: [Queries]
      security: [{ query: [] }]
      parameters:
        - { $ref: "#/components/parameters/org" }
        - { $ref: "#/components/parameters/name" }
        - { $ref: "#/components/parameters/key" }
      requestBody: { required: true, content: { application/x-protobuf: {} } }
      responses:
        "200": { description: Done., content: { application/x-protobuf: {} } }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404": { $ref: "#/components/responses/NotFound" }
        default: { $ref: "#/components/responses/Failure" }

components:
  securitySchemes:
    admin: { type: http, scheme: bearer, description: The admin token. }
    api:
      type: http
      scheme: bearer
      description: An organization's API token. The admin token will do too, with the parameter organization if the path has none.
    query: { type: http, scheme: bearer, description: A database or group token. }
    user: { type: http, scheme: bearer, description: A user token. }
    app: { type: http, scheme: bearer, description: An app key. }
  parameters:
    from:
      name: from
      in: query
      schema: { type: string, format: date-time }
      example: "2027-01-01T00:00:00Z"
    to: { name: to, in: query, schema: { type: string, format: date-time } }
    org:
      name: org
      in: path
      required: true
      schema: { type: string }
      example: acme
    name:
      name: name
      in: path
      required: true
      schema: { type: string }
      example: shop
    group:
      name: group
      in: path
      required: true
      schema: { type: string }
      example: default
    authorization:
      name: authorization
      in: query
      schema: { type: string, enum: [full-access, read-only] }
    expiration:
      name: expiration
      in: query
      description: never, or a duration such as 2w1d30m.
      schema: { type: string }
      example: 1h
    foreign_keys:
      name: foreign_keys
      in: query
      description: With off, the token's streams begin with foreign keys off. A token for tables cannot have that.
      schema: { type: string, enum: ["on", "off"] }
    job:
      name: job
      in: path
      required: true
      schema: { type: string }
      example: 5f0c1e9a7b3d2468
    key:
      name: Idempotency-Key
      in: header
      description: A repeat within a day gives the first answer.
      schema: { type: string }
    limit:
      name: limit
      in: query
      schema: { type: integer, minimum: 1, maximum: 200, default: 50 }
      example: 10
    cursor:
      name: cursor
      in: query
      description: The next_cursor of the page before.
      schema: { type: string }
    prefix:
      name: prefix
      in: query
      description: The start of the name.
      schema: { type: string }
    organization:
      name: organization
      in: query
      description: Only those of this organization.
      schema: { type: string }
      example: acme
    node:
      name: node
      in: path
      required: true
      schema: { type: string }
      example: site-1-b
    token:
      name: token
      in: path
      required: true
      description: Its name.
      schema: { type: string }
      example: deploy
  responses:
    BadRequest:
      description: A parameter, a header or the body is wrong, or is not supported.
      content: { application/json: { schema: { $ref: "#/components/schemas/Error" } } }
    Unauthorized:
      description: The token is missing, bad, expired or revoked.
      content: { application/json: { schema: { $ref: "#/components/schemas/Error" } } }
    Forbidden:
      description: The token is for something else, or a limit or setting forbids the call.
      content: { application/json: { schema: { $ref: "#/components/schemas/Error" } } }
    NotFound:
      description: It does not exist. Never a guess.
      content: { application/json: { schema: { $ref: "#/components/schemas/Error" } } }
    Conflict:
      description: It exists already, or is in use.
      content: { application/json: { schema: { $ref: "#/components/schemas/Error" } } }
    Failure:
      description: "429 and 503: nothing was or will be applied. 500 and 504: the outcome is unknown, but an upload that gets 500 was not applied. Any other status is a refusal, and its message says why."
      content: { application/json: { schema: { $ref: "#/components/schemas/Error" } } }
  schemas:
    Error:
      type: object
      required: [error, message, code]
      properties:
        error: { type: string }
        message: { type: string, description: The same text as error. }
        code: { type: string }
    Ok: { type: object, required: [ok], properties: { ok: { type: boolean } } }
    Mint:
      type: object
      properties:
        user:
          type: object
          description: Makes a user token, which can only call stored operations. Not for a group.
          required: [sub]
          properties:
            sub: { type: string, description: The user's $uid. }
            claims: { type: object, description: Each is the user's $claim_NAME. }
        sign_in:
          type: object
          description: Makes an app key, which may be published. It needs jwks or jwks_url. Not for a group.
          required: [issuer, audience]
          properties:
            issuer: { type: string }
            audience: { type: string }
            jwks: { type: object, description: The provider's public keys. }
            jwks_url: { type: string, description: "Where they are, if the operator allows that." }
            claims:
              {
                type: array,
                items: { type: string },
                description: Those that user tokens take over.,
              }
            prefix: { type: string, description: It is put before each user's id. }
        changes:
          type: array
          description: With user or sign_in, the tables of whose commits the token may hear.
          items: { type: string }
        fine_grained_permissions:
          type: [array, "null"]
          description: With these rules, the token may do only what one of them grants.
          minItems: 1
          items:
            type: object
            required: [a]
            properties:
              t:
                type: [array, "null"]
                description: The tables. Null stands for all.
                minItems: 1
                items: { type: string }
              a:
                type: array
                minItems: 1
                items:
                  type: string
                  enum:
                    [
                      data_read,
                      data_add,
                      data_update,
                      data_delete,
                      schema_add,
                      schema_update,
                      schema_delete,
                    ]
    Token: { type: object, required: [jwt], properties: { jwt: { type: string } } }
    Checkpoint:
      type: object
      required: [name, created_at, storage_bytes]
      properties:
        name: { type: string }
        created_at: { type: string, format: date-time }
        storage_bytes:
          {
            type: integer,
            description: "Its pages that neither history nor the next checkpoint has. They count in the database's storage_bytes.",
          }
    Scopes:
      type: array
      description: read-only stands for read, and full-access for read and each scope of databases or of one group that fits the token's prefix.
      items:
        type: string
        enum:
          [
            read,
            "db:create",
            "db:delete",
            "db:configure",
            "db:mint-token",
            "db:rotate-creds",
            "group:configure",
            "group:mint-token",
            "group:rotate-creds",
            "group:create",
            "group:delete",
            "org:read",
            read-only,
            full-access,
          ]
    Complete:
      type: boolean
      description: Given with a prefix, and to a group's API token. It is false if the sum leaves out usage that may belong in it. A prefix leaves out folded databases, and a group's token those that were deleted before level 6.
    Organization:
      type: object
      description: A narrow API token that cannot read the whole organization gets only id, slug and name.
      required: [slug, name]
      properties:
        id: { type: integer, description: A later organization of the same slug has another. }
        slug: { type: string }
        name: { type: string }
        storage_limit_bytes: { type: [integer, "null"], description: Null means no limit. }
        history_seconds: { type: [integer, "null"], description: Null means a day. }
        requests_per_second: { $ref: "#/components/schemas/RequestsPerSecond" }
        request_millis: { $ref: "#/components/schemas/RequestMillis" }
        quota: { $ref: "#/components/schemas/Quota" }
        suspended: { type: boolean, description: Its queries and changes get 403. }
        deleting: { type: boolean }
        accept_pushes: { $ref: "#/components/schemas/AcceptPushes" }
    OrganizationWithToken:
      type: object
      required: [slug, name, storage_limit_bytes, history_seconds, api_token]
      properties:
        id: { type: integer, description: A later organization of the same slug has another. }
        slug: { type: string }
        name: { type: string }
        storage_limit_bytes: { type: [integer, "null"], description: Null means no limit. }
        history_seconds: { type: [integer, "null"], description: Null means a day. }
        requests_per_second: { $ref: "#/components/schemas/RequestsPerSecond" }
        request_millis: { $ref: "#/components/schemas/RequestMillis" }
        quota: { $ref: "#/components/schemas/Quota" }
        suspended: { type: boolean, description: Its queries and changes get 403. }
        deleting: { type: boolean }
        accept_pushes: { $ref: "#/components/schemas/AcceptPushes" }
        api_token: { type: string }
    OrganizationPage:
      type: object
      required: [organizations, next_cursor]
      properties:
        organizations:
          type: array
          items:
            type: object
            required: [slug, name, storage_limit_bytes, history_seconds, usage]
            properties:
              id: { type: integer }
              slug: { type: string }
              name: { type: string }
              storage_limit_bytes: { type: [integer, "null"], description: Null means no limit. }
              history_seconds: { type: [integer, "null"], description: Null means a day. }
              requests_per_second: { $ref: "#/components/schemas/RequestsPerSecond" }
              request_millis: { $ref: "#/components/schemas/RequestMillis" }
              quota: { $ref: "#/components/schemas/Quota" }
              suspended: { type: boolean, description: Its queries and changes get 403. }
              deleting: { type: boolean }
              accept_pushes: { $ref: "#/components/schemas/AcceptPushes" }
              quota_used_up:
                type: [string, "null"]
                description: The name of a monthly quota that it has reached, if any.
              usage:
                oneOf: [{ $ref: "#/components/schemas/Usage" }, { type: "null" }]
                description: Null while its ledger shard is out of reach.
        next_cursor:
          type: [string, "null"]
          description: Null at the end. A page may be short, or empty, before that.
    Usage:
      type: object
      required:
        [
          writes,
          rows_written,
          rows_read,
          requests,
          cpu_ms,
          egress_bytes,
          storage_bytes,
          history_bytes,
          databases,
        ]
      properties:
        writes: { type: integer }
        rows_written: { type: integer }
        rows_read: { type: integer }
        requests: { type: integer }
        cpu_ms: { type: integer }
        egress_bytes: { type: integer }
        storage_bytes: { type: integer }
        history_bytes:
          {
            type: integer,
            description: "Kept for branches from the past. No part of storage_bytes.",
          }
        databases: { type: integer }
    Group:
      type: object
      required: [name, uuid, primary, locations]
      properties:
        name: { type: string }
        uuid: { type: string }
        primary: { type: string, description: "Its location, or empty." }
        locations: { type: array, items: { type: string } }
    Insight:
      type: object
      required: [sql, runs, errors, total_ms, max_ms, rows_read, rows_written, plan]
      properties:
        sql: { type: string, description: With a question mark for each literal. }
        runs: { type: integer, description: Those that failed are included. }
        errors: { type: integer }
        total_ms: { type: number }
        max_ms: { type: number }
        rows_read: { type: integer }
        rows_written: { type: integer }
        plan: { type: [string, "null"], description: One step of EXPLAIN QUERY PLAN on each line. }
    RequestsPerSecond:
      type: [integer, "null"]
      minimum: 1
      description: Further requests get 429 with the code RATE_LIMITED. Null means no limit.
    RequestMillis:
      type: [integer, "null"]
      minimum: 1
      description: The longest that a request may run, unless another limit is lower. Null means no limit.
    Quota:
      type: [object, "null"]
      description: For each calendar month of UTC. Once one is used up, requests get 429 with the code QUOTA_EXCEEDED. Null means no quota.
      properties:
        rows_read: { type: [integer, "null"] }
        rows_written: { type: [integer, "null"], description: It refuses only writes. }
        cpu_ms: { type: [integer, "null"] }
        egress_bytes: { type: [integer, "null"] }
    ReadRegions:
      description: The regions whose edges answer reads without leaving the region. Writes wait for them. With auto, regions come and go with their reads.
      oneOf:
        - { type: array, items: { type: string }, maxItems: 64 }
        - { type: string, enum: [all, auto] }
        - { type: "null" }
    AcceptPushes:
      type: boolean
      description: A database takes the pushes of `@tursodatabase/sync` if this is set on it or on its organization.
    Configuration:
      type: object
      required: [size_limit, block_reads, block_writes, delete_protection]
      properties:
        read_regions: { $ref: "#/components/schemas/ReadRegions" }
        size_limit: { type: string, description: In bytes. 0 means the fleet's limit. }
        block_reads: { type: boolean }
        block_writes: { type: boolean }
        accept_pushes: { $ref: "#/components/schemas/AcceptPushes" }
        delete_protection: { type: boolean }
        requests_per_second: { $ref: "#/components/schemas/RequestsPerSecond" }
        request_millis: { $ref: "#/components/schemas/RequestMillis" }
        quota: { $ref: "#/components/schemas/Quota" }
        expires_at: { type: string, format: date-time, description: Only if it expires. }
    Parent:
      type: object
      required: [id, name, branched_at]
      properties:
        id: { type: [string, "null"], description: Null for a branch that release 0.1.0 made. }
        name: { type: string }
        branched_at: { type: string, format: date-time }
    Database:
      type: object
      required:
        - DbId
        - Name
        - Hostname
        - Url
        - group
        - created_at
        - parent
        - size_limit
        - block_reads
        - block_writes
        - delete_protection
      properties:
        DbId: { type: string }
        Name: { type: string }
        Hostname: { type: string }
        Url: { type: string }
        group: { type: string }
        created_at: { type: string, format: date-time }
        parent: { oneOf: [{ $ref: "#/components/schemas/Parent" }, { type: "null" }] }
        size_limit: { type: string, description: In bytes. 0 means the fleet's limit. }
        block_reads: { type: boolean }
        block_writes: { type: boolean }
        accept_pushes: { $ref: "#/components/schemas/AcceptPushes" }
        delete_protection: { type: boolean }
        requests_per_second: { $ref: "#/components/schemas/RequestsPerSecond" }
        request_millis: { $ref: "#/components/schemas/RequestMillis" }
        quota: { $ref: "#/components/schemas/Quota" }
        expires_at: { type: string, format: date-time, description: Only if it expires. }
        history_from:
          type: string
          format: date-time
          description: The earliest time to branch from. Only a look-up of one database gives it.
    DatabaseList:
      type: object
      required: [databases]
      properties:
        databases:
          type: array
          items: { $ref: "#/components/schemas/Database" }
        next_cursor:
          type: [string, "null"]
          description: Null at the end. A page may be short, or empty, before that.
        pagination:
          type: object
          required: [next]
          properties:
            next: { type: [string, "null"], description: The same as next_cursor. }
    DatabasePage:
      type: object
      required: [databases, next_cursor]
      properties:
        databases:
          type: array
          items:
            type: object
            required: [id, organization, name, group, shard, created_at, parent]
            properties:
              id: { type: string }
              organization: { type: string }
              name: { type: string }
              group: { type: string }
              shard: { type: integer }
              created_at: { type: string, format: date-time }
              parent: { oneOf: [{ $ref: "#/components/schemas/Parent" }, { type: "null" }] }
        next_cursor:
          type: [string, "null"]
          description: Null at the end. A page may be short, or empty, before that.
    LocatedDatabase:
      type: object
      required:
        - id
        - organization
        - name
        - group
        - shard
        - created_at
        - parent
        - leader
        - replicas
        - reads_by_copy
        - history_from
        - configuration
        - usage
      properties:
        id: { type: string }
        organization: { type: string }
        name: { type: string }
        group: { type: string }
        shard: { type: integer }
        created_at: { type: string, format: date-time }
        parent: { oneOf: [{ $ref: "#/components/schemas/Parent" }, { type: "null" }] }
        leader: { type: string }
        replicas: { type: array, items: { type: string } }
        reads_by_copy:
          type: object
          additionalProperties: { type: integer }
          description: While it is hot or has read regions, the reads a second that each host besides its leader serves.
        history_from: { type: string, format: date-time }
        configuration: { $ref: "#/components/schemas/Configuration" }
        usage: { $ref: "#/components/schemas/Usage" }
    Status:
      type: object
      required:
        - ready
        - sequencer
        - feed_sequence
        - feed_lag
        - stuck
        - changes
        - quarantined
        - warnings
        - backed_up_as_of
        - upgrade
        - load
        - sites
        - nodes
        - shards
      properties:
        ready:
          type: boolean
          description: A sequencer is active, and every shard has a leader.
        sequencer: { type: [string, "null"] }
        feed_sequence: { type: integer }
        feed_lag:
          type: integer
          description: How many entries the furthest routing replica in reach is behind.
        stuck: { type: array, items: { type: string } }
        changes: { type: array, items: { type: string } }
        quarantined:
          type: array
          items: { type: string }
          description: A sentence for each database whose SQL crashed a host. It begins with the id.
        warnings:
          type: array
          items: { type: string }
          description: A sentence for each thing that will stop working unless an operator acts.
        backed_up_as_of:
          type: [string, "null"]
          format: date-time
          description: The backup has all that was acknowledged before then. Null if that is not known.
        upgrade:
          type: object
          required: [level, newest_level, obstacles, restart_together]
          properties:
            level: { type: integer, description: The fleet's level. }
            newest_level: { type: integer, description: The level that a finalize would lead to. }
            obstacles:
              type: array
              items: { type: string }
              description: A sentence for each node that stands in the way of a finalize.
            restart_together:
              type: array
              items: { type: string }
              description: Nodes that may all restart at once. While levels differ, only those of the older release.
        load: { $ref: "#/components/schemas/Load" }
        sites:
          type: array
          items:
            type: object
            required: [name, region, load]
            properties:
              name: { type: string }
              region: { type: string }
              load: { $ref: "#/components/schemas/Load" }
        nodes: { type: array, items: { $ref: "#/components/schemas/NodeState" } }
        shards: { type: array, items: { $ref: "#/components/schemas/ShardState" } }
    Load:
      description: Over the last two seconds. For several nodes, lags are the worst and the rest are sums.
      type: object
      required:
        - queries_per_second
        - refused_per_second
        - failed_per_second
        - p50_millis
        - p99_millis
        - management_calls_per_second
        - store_operations_per_second
        - store_budget_per_second
        - usage_lag_millis
        - loop_lag_millis
        - busy_cores
        - cores
        - heap_bytes
        - heap_limit_bytes
        - disk_free_bytes
        - disk_bytes
        - awake_databases
        - connections
        - waiting_queries
        - longest_wait_millis
        - running_queries
      properties:
        queries_per_second: { type: number }
        refused_per_second: { type: number, description: Queries that got 429. }
        failed_per_second: { type: number, description: "Queries that got 500, 503 or 504." }
        p50_millis: { type: [number, "null"] }
        p99_millis: { type: [number, "null"] }
        management_calls_per_second: { type: number }
        store_operations_per_second: { type: number }
        store_budget_per_second: { type: number }
        usage_lag_millis: { type: number }
        loop_lag_millis: { type: number }
        busy_cores: { type: number }
        cores: { type: integer }
        heap_bytes: { type: integer }
        heap_limit_bytes: { type: integer }
        disk_free_bytes: { type: integer }
        disk_bytes: { type: integer }
        awake_databases: { type: integer }
        connections: { type: integer }
        waiting_queries:
          type: integer
          description: Those that edges have not answered yet. The percentiles count them too.
        longest_wait_millis: { type: number, description: The age of the oldest of those. }
        running_queries: { type: integer, description: Requests that hold a host's SQL workers. }
    Busiest:
      type: object
      required: [by_requests, by_cpu]
      properties:
        by_requests: { type: array, items: { $ref: "#/components/schemas/BusyDatabase" } }
        by_cpu: { type: array, items: { $ref: "#/components/schemas/BusyDatabase" } }
    BusyDatabase:
      description: Over about four seconds. Its waits come from a sample of each edge's queries, and are null if that has none.
      type: object
      required:
        - organization
        - name
        - id
        - shard
        - leader
        - requests_per_second
        - busy_cores
        - waiting_queries
        - mean_wait_millis
        - longest_wait_millis
      properties:
        organization: { type: [string, "null"], description: Null if it cannot be looked up now. }
        name: { type: string }
        id: { type: string }
        shard: { type: integer }
        leader: { type: string }
        requests_per_second: { type: number }
        busy_cores: { type: number }
        waiting_queries: { type: integer }
        mean_wait_millis: { type: [number, "null"], description: Of its answered queries. }
        longest_wait_millis: { type: [number, "null"], description: Of those that still wait too. }
    NodeState:
      type: object
      required:
        - name
        - site
        - region
        - roles
        - state
        - reachable
        - has_set_aside
        - release
        - newest_level
        - restart_obstacle
        - url
        - feed_sequence
        - feed_lag
        - load
      properties:
        name: { type: string }
        site: { type: string }
        region: { type: string }
        roles:
          type: array
          items: { type: string, enum: [edge, routing, host, control] }
        state: { type: string, enum: [active, draining, drained] }
        reachable: { type: boolean }
        has_set_aside:
          type: boolean
          description: It has answered that its folder has a copy of a shard which may hold confirmed writes. A drained node is asked for this alone.
        release: { type: [string, "null"] }
        newest_level:
          type: [integer, "null"]
          description: The highest level that its release can run.
        restart_obstacle:
          type: [string, "null"]
          description: Why it may not restart now. Null if it may, provided that no other does.
        url: { type: [string, "null"], description: Where clients reach an edge that is up. }
        feed_sequence: { type: [integer, "null"] }
        feed_lag: { type: [integer, "null"] }
        load: { oneOf: [{ $ref: "#/components/schemas/Load" }, { type: "null" }] }
    ShardState:
      type: object
      required:
        - shard
        - kind
        - home_site
        - members
        - leader
        - level
        - databases
        - bytes
        - history_bytes
        - requests_per_second
        - made_after_override
        - replicas
      properties:
        shard: { type: integer }
        kind: { type: string, enum: [data, ledger] }
        home_site: { type: string }
        members: { type: array, items: { type: string } }
        leader: { type: [string, "null"] }
        level: { type: [integer, "null"], description: The level that its leader has logged. }
        databases: { type: integer }
        bytes: { type: integer }
        history_bytes: { type: integer }
        requests_per_second: { type: number }
        made_after_override:
          type: array
          items: { type: string }
          description: The ids of the databases that the shard made, empty, after its last override. The list lasts until the node that made them restarts.
        replicas:
          type: array
          items:
            type: object
            required:
              - node
              - role
              - term
              - applied_index
              - log_entries
              - feed_cursor
              - databases
            properties:
              node: { type: string }
              role:
                type: string
                enum: [leader, follower, candidate, learner, recovering, halted]
              term: { type: integer }
              applied_index: { type: integer }
              log_entries: { type: integer }
              feed_cursor: { type: integer }
              databases: { type: integer }
    AuditPage:
      type: object
      required: [entries, unreachable, unreported, lost_before, next_cursor]
      properties:
        entries:
          type: array
          items:
            type: object
            required:
              - time
              - request_id
              - edge
              - caller
              - api_token
              - address
              - method
              - path
              - organization
              - details
              - status
            properties:
              time: { type: string, format: date-time }
              request_id: { type: string }
              edge: { type: string }
              caller: { type: string, enum: [operator, account, denied, expiry] }
              api_token:
                type: [object, "null"]
                description: The API token that the call was made with. A revoked one has no name.
                required: [id, name]
                properties: { id: { type: string }, name: { type: [string, "null"] } }
              address: { type: string }
              method: { type: string }
              path: { type: string }
              organization: { type: string }
              details: { type: object, additionalProperties: { type: string } }
              status: { type: integer }
        unreachable:
          type: array
          items: { type: string, description: A ledger shard whose entries are missing. }
        unreported:
          type: array
          items: { type: string, description: A node whose last entries may be missing. }
        lost_before:
          type: [string, "null"]
          format: date-time
          description: Set if a ledger shard was lost. Entries from before this time may be missing.
        next_cursor:
          type: [string, "null"]
          description: Null at the end. A page may be short, or empty, before that.
    Pipeline:
      type: object
      required: [requests]
      properties:
        baton: { type: [string, "null"] }
        requests:
          type: array
          items: { type: object, description: A StreamRequest of Hrana. }
    PipelineAnswer:
      type: object
      required: [baton, base_url, results]
      properties:
        baton: { type: [string, "null"] }
        base_url: { type: [string, "null"] }
        results:
          type: array
          items:
            type: object
            required: [type]
            properties:
              type: { type: string, enum: [ok, error] }
              response:
                additionalProperties: true
                type: object
                required: [type]
                properties:
                  type: { type: string }
                  result:
                    description: This is its form for the type execute.
                    $ref: "#/components/schemas/StatementResult"
              error:
                type: object
                required: [message, code]
                properties: { message: { type: string }, code: { type: [string, "null"] } }
    StatementResult:
      additionalProperties: true
      type: object
      required: [cols, rows, affected_row_count, last_insert_rowid]
      properties:
        cols:
          type: array
          items:
            type: object
            required: [name, decltype]
            properties:
              name: { type: [string, "null"] }
              decltype: { type: [string, "null"] }
        rows:
          type: array
          items: { type: array, items: { $ref: "#/components/schemas/Value" } }
        affected_row_count: { type: integer }
        last_insert_rowid: { type: [string, "null"] }
    Value:
      type: object
      required: [type]
      properties:
        type: { type: string, enum: ["null", integer, float, text, blob] }
        value: { type: [string, number] }
        base64: { type: string }
    JobList:
      type: object
      required: [jobs, lost_before]
      properties:
        lost_before:
          type: [string, "null"]
          format: date-time
          description: Set if the ledger shard was lost. Jobs from before this time may be missing.
        jobs: { type: array, items: { $ref: "#/components/schemas/Job" } }
    JobResults:
      type: object
      required: [results, next_cursor]
      properties:
        next_cursor: { type: [string, "null"] }
        results:
          type: array
          items:
            type: object
            required: [database, status]
            properties:
              database: { type: string }
              status: { type: string, enum: [done, failed, skipped, under_way] }
              error: { type: string }
              code: { type: string }
              columns: { type: array, items: { type: string } }
              rows:
                type: array
                items: { type: array, items: { $ref: "#/components/schemas/Value" } }
    JobAnswer:
      type: object
      required: [job]
      properties:
        job: { $ref: "#/components/schemas/Job" }
    Job:
      type: object
      required: [id, status, total, done, failed, skipped, under_way, title, created_at]
      properties:
        id: { type: string }
        status: { type: string, enum: [running, done, stopped, cancelled] }
        total: { type: integer }
        done: { type: integer }
        failed: { type: integer }
        skipped: { type: integer }
        under_way: { type: integer, description: Databases whose outcome is not known yet. }
        title: { type: string, description: The start of its script. }
        created_at: { type: string, format: date-time }
        retries: { type: integer }
        read_only: { type: boolean }
        dry_run: { type: boolean }
        canary: { type: integer }
        if_user_version: { type: [integer, "null"] }
        max_failures: { type: [integer, "null"] }
    Move:
      type: object
      required: [id, shard, moving_to, called_off]
      properties:
        id: { type: string }
        shard: { type: integer }
        moving_to: { type: [integer, "null"], description: Null once the move is over. }
        called_off:
          type: [string, "null"]
          description: Why the last move left it where it was.
    NodeChange:
      type: object
      required: [name, state]
      properties:
        name: { type: string }
        state: { type: string, enum: [active, draining, drained, removed] }
