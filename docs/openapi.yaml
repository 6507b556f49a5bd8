openapi: 3.1.0
info:
  title: packtable
  version: "1"
  description: >-
    The REST API and operator endpoints of a front end. docs/api.md has examples, docs/limits.md has the limits, and docs/access.md describes
    the optional request headers Packtable-Repository-Id, Packtable-Transfer-Record and Packtable-Passive-Reader.
    docs/usage.md describes Packtable-Ignore-Limits.
security:
  - bearer: []
  - basic: []

paths:
  /api/v1/repositories:
    post:
      operationId: create_repository
      summary: Create or fork a repository. Needs admin permission on the new name, and a readable parent.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/Settings"
              required: [name]
              properties:
                fork_of: {type: string, description: The name of the parent.}
                object_format: {$ref: "#/components/schemas/ObjectFormat"}
      responses:
        "201": {$ref: "#/components/responses/Repository"}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: list_repositories
      summary: List the repositories in the token's scope.
      parameters:
        - $ref: "#/components/parameters/Prefix"
        - $ref: "#/components/parameters/PageSize"
        - $ref: "#/components/parameters/PageToken"
      responses:
        "200":
          description: One page in name order.
          content:
            application/json:
              schema:
                type: object
                properties:
                  repositories: {type: array, items: {$ref: "#/components/schemas/Settings"}}
                  next_page_token: {$ref: "#/components/schemas/PageToken"}
        default: {$ref: "#/components/responses/Problem"}

  /api/v1/repositories/{repository}:
    parameters:
      - $ref: "#/components/parameters/Repository"
    get:
      operationId: get_repository
      summary: Get the settings and the size of the pool.
      responses:
        "200": {$ref: "#/components/responses/Repository"}
        default: {$ref: "#/components/responses/Problem"}
    patch:
      operationId: update_repository
      summary: Change the given settings. Needs admin permission, on a new name too.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Settings"}
      responses:
        "200": {$ref: "#/components/responses/Repository"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: delete_repository
      summary: Delete a repository and leave its forks. It is retained for its retention period. Needs admin permission.
      responses:
        "204": {description: Deleted.}
        default: {$ref: "#/components/responses/Problem"}

  /api/v1/repositories/{repository}/-/maintenance:
    parameters:
      - $ref: "#/components/parameters/Repository"
    post:
      operationId: run_maintenance
      summary: Run tasks on the repository's pool. Needs admin permission.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [tasks]
              properties:
                tasks:
                  type: array
                  items: {enum: [detach, gc, compact, verify]}
                  description: compact also builds the static packs that docs/static-packs.md describes.
      responses:
        "200":
          description: The tasks are done, unless a stream ends with a problem.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/MaintenanceReport"}
            application/x-ndjson:
              schema:
                type: object
                properties:
                  progress:
                    type: object
                    properties:
                      phase: {type: string}
                      completed_count: {type: integer}
                      total_count: {type: integer}
                  report: {$ref: "#/components/schemas/MaintenanceReport"}
                  problem: {$ref: "#/components/schemas/Problem"}
        default: {$ref: "#/components/responses/Problem"}

  /api/v1/repositories/{repository}/-/refs:
    parameters:
      - $ref: "#/components/parameters/Repository"
    get:
      operationId: list_refs
      summary: List refs.
      parameters:
        - {name: commit, in: query, description: Adds the commit that each ref peels to., schema: {type: boolean}}
        - {name: order, in: query, schema: {enum: [name, committer_date], default: name}}
        - $ref: "#/components/parameters/Prefix"
        - $ref: "#/components/parameters/PageSize"
        - $ref: "#/components/parameters/PageToken"
      responses:
        "200":
          description: One page in name order, or with the newest commit first.
          content:
            application/json:
              schema:
                type: object
                properties:
                  refs: {type: array, items: {$ref: "#/components/schemas/Ref"}}
                  next_page_token: {$ref: "#/components/schemas/PageToken"}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: update_refs
      summary: Update refs atomically by compare-and-swap. Needs write permission. A rejection is 409.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [updates]
              properties:
                updates: {type: array, items: {$ref: "#/components/schemas/RefUpdate"}}
                source: {type: string, description: A readable repository of the same pool that reaches the new IDs.}
      responses:
        "200":
          description: Every update took effect.
          content:
            application/json:
              schema:
                type: object
                properties:
                  updates: {type: array, items: {$ref: "#/components/schemas/RefUpdate"}}
        default: {$ref: "#/components/responses/Problem"}

  /api/v1/repositories/{repository}/-/ref-log:
    parameters:
      - $ref: "#/components/parameters/Repository"
    get:
      operationId: read_ref_log
      summary: Read ref updates in the order in which they took effect. Needs read permission.
      parameters:
        - {name: cursor, in: query, description: "Omit it to start at the beginning.", schema: {type: string}}
        - $ref: "#/components/parameters/PageSize"
      responses:
        "200":
          description: The entries after the cursor. The end is reached when next_cursor equals cursor.
          content:
            application/json:
              schema:
                type: object
                properties:
                  entries: {type: array, items: {$ref: "#/components/schemas/RefLogEntry"}}
                  next_cursor: {type: string}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: clear_ref_log
      summary: Delete every entry. Needs admin permission on *.
      responses:
        "204": {description: Cleared.}
        default: {$ref: "#/components/responses/Problem"}

  /api/v1/repositories/{repository}/-/commit:
    parameters:
      - $ref: "#/components/parameters/Repository"
    get:
      operationId: get_commit
      summary: Get one commit.
      parameters:
        - $ref: "#/components/parameters/Revision"
      responses:
        "200":
          description: The commit.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Commit"}
        default: {$ref: "#/components/responses/Problem"}

  /api/v1/repositories/{repository}/-/log:
    parameters:
      - $ref: "#/components/parameters/Repository"
    get:
      operationId: list_commits
      summary: List a commit and its ancestors.
      parameters:
        - {name: exclude, in: query, description: A revision whose history is left out., schema: {type: string}}
        - {name: author, in: query, description: A substring of NAME <EMAIL>., schema: {type: string}}
        - {name: since, in: query, description: The earliest committer date., schema: {type: string, format: date-time}}
        - {name: until, in: query, description: The latest committer date., schema: {type: string, format: date-time}}
        - $ref: "#/components/parameters/Path"
        - $ref: "#/components/parameters/Source"
        - $ref: "#/components/parameters/Revision"
        - $ref: "#/components/parameters/PageSize"
        - $ref: "#/components/parameters/PageToken"
      responses:
        "200":
          description: One page in the order of git log.
          content:
            application/json:
              schema:
                type: object
                properties:
                  commits: {type: array, items: {$ref: "#/components/schemas/Commit"}}
                  next_page_token: {$ref: "#/components/schemas/PageToken"}
        default: {$ref: "#/components/responses/Problem"}

  /api/v1/repositories/{repository}/-/tree:
    parameters:
      - $ref: "#/components/parameters/Repository"
    get:
      operationId: list_tree
      summary: List one directory, or all files below it.
      parameters:
        - {name: recursive, in: query, description: Not with last_commit., schema: {type: boolean}}
        - {name: last_commit, in: query, schema: {type: boolean}}
        - {name: size, in: query, schema: {type: boolean}}
        - $ref: "#/components/parameters/Revision"
        - $ref: "#/components/parameters/Path"
        - name: page_size
          in: query
          description: Up to 1,000, by default 100. With recursive, up to 100,000, which is also the default.
          schema: {type: integer, minimum: 1, maximum: 100000}
        - $ref: "#/components/parameters/PageToken"
      responses:
        "200":
          description: One page in Git's tree order.
          content:
            application/json:
              schema:
                type: object
                properties:
                  entries: {type: array, items: {$ref: "#/components/schemas/TreeEntry"}}
                  next_page_token: {$ref: "#/components/schemas/PageToken"}
        default: {$ref: "#/components/responses/Problem"}

  /api/v1/repositories/{repository}/-/grep:
    parameters:
      - $ref: "#/components/parameters/Repository"
    get:
      operationId: search_files
      summary: Search the text files of a revision.
      parameters:
        - {name: pattern, in: query, required: true, description: "Up to 1,000 bytes.", schema: {type: string}}
        - {name: regex, in: query, description: Whether pattern is in RE2 syntax., schema: {type: boolean}}
        - {name: ignore_case, in: query, schema: {type: boolean}}
        - $ref: "#/components/parameters/Revision"
        - $ref: "#/components/parameters/Path"
        - $ref: "#/components/parameters/PageSize"
        - $ref: "#/components/parameters/PageToken"
      responses:
        "200":
          description: One page in the order of git grep. A page can be short or empty before the last one.
          content:
            application/json:
              schema:
                type: object
                properties:
                  matches:
                    type: array
                    items:
                      type: object
                      properties:
                        path: {type: string}
                        path_base64: {type: string, description: Only if path is not UTF-8.}
                        line_number: {type: integer, minimum: 1}
                        line: {type: string, description: Without its line feed.}
                        line_base64: {type: string, description: Only if line is not UTF-8.}
                  next_page_token: {$ref: "#/components/schemas/PageToken"}
        default: {$ref: "#/components/responses/Problem"}

  /api/v1/repositories/{repository}/-/batch:
    parameters:
      - $ref: "#/components/parameters/Repository"
    post:
      operationId: read_batch
      summary: Get up to 1,000 commits and files. Needs read permission.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                commits: {type: array, items: {type: string, description: A revision.}}
                files:
                  type: array
                  items:
                    type: object
                    properties:
                      revision: {type: string, default: HEAD}
                      path: {type: string}
                      path_base64: {type: string, description: Instead of path.}
      responses:
        "200":
          description: The items in the request's order, with null for each that does not exist.
          content:
            application/json:
              schema:
                type: object
                properties:
                  commits: {type: array, items: {oneOf: [{$ref: "#/components/schemas/Commit"}, {type: "null"}]}}
                  files:
                    type: array
                    items:
                      type: [object, "null"]
                      properties:
                        path: {type: string}
                        path_base64: {type: string, description: Only if path is not UTF-8.}
                        id: {$ref: "#/components/schemas/ObjectId"}
                        content_base64: {type: string}
        default: {$ref: "#/components/responses/Problem"}

  /api/v1/repositories/{repository}/-/raw:
    parameters:
      - $ref: "#/components/parameters/Repository"
    get:
      operationId: get_blob
      summary: Get a file's bytes.
      parameters:
        - $ref: "#/components/parameters/Revision"
        - $ref: "#/components/parameters/Path"
      responses:
        "200":
          description: The blob.
          content: {application/octet-stream: {}}
        default: {$ref: "#/components/responses/Problem"}

  /api/v1/repositories/{repository}/-/objects/{id}:
    parameters:
      - $ref: "#/components/parameters/Repository"
      - {name: id, in: path, required: true, schema: {type: string}}
    get:
      operationId: get_object
      summary: Get the content of any object that the repository reaches.
      responses:
        "200":
          description: The content. A request with one Range gets 206.
          headers:
            X-Git-Object-Type: {schema: {enum: [blob, tree, commit, tag]}}
          content: {application/octet-stream: {}}
        default: {$ref: "#/components/responses/Problem"}

  /api/v1/repositories/{repository}/-/diff:
    parameters:
      - $ref: "#/components/parameters/Repository"
    get:
      operationId: get_diff
      summary: Compare two commits.
      parameters:
        - $ref: "#/components/parameters/Source"
        - $ref: "#/components/parameters/Revision"
        - {name: base, in: query, description: "A revision; the first parent by default.", schema: {type: string}}
        - $ref: "#/components/parameters/Path"
        - {name: ignore_whitespace, in: query, description: As git diff -w., schema: {type: boolean}}
        - {name: patch, in: query, description: Whether each file has its patch., schema: {type: boolean, default: true}}
        - {name: page_size, in: query, description: "Without it, one page has all files.", schema: {type: integer, minimum: 1, maximum: 1000}}
        - $ref: "#/components/parameters/PageToken"
      responses:
        "200":
          description: The changed files.
          content:
            application/json:
              schema:
                type: object
                properties:
                  base_id: {type: [string, "null"]}
                  commit_id: {$ref: "#/components/schemas/ObjectId"}
                  truncated: {type: boolean}
                  files: {type: array, items: {$ref: "#/components/schemas/FileChange"}}
                  next_page_token: {$ref: "#/components/schemas/PageToken"}
        default: {$ref: "#/components/responses/Problem"}

  /api/v1/repositories/{repository}/-/compare:
    parameters:
      - $ref: "#/components/parameters/Repository"
    get:
      operationId: compare_commits
      summary: Find the merge base, and count the commits on each side.
      parameters:
        - $ref: "#/components/parameters/Revision"
        - $ref: "#/components/parameters/Source"
        - {name: base, in: query, schema: {type: string, default: HEAD}}
      responses:
        "200":
          description: The comparison.
          content:
            application/json:
              schema:
                type: object
                properties:
                  merge_base_id: {type: [string, "null"]}
                  ahead_count: {type: integer, description: The commits that only revision reaches.}
                  behind_count: {type: integer, description: The commits that only base reaches.}
        default: {$ref: "#/components/responses/Problem"}

  /api/v1/repositories/{repository}/-/blame:
    parameters:
      - $ref: "#/components/parameters/Repository"
    get:
      operationId: get_blame
      summary: Find the commit that last changed each line.
      parameters:
        - {name: commit, in: query, description: Adds commits., schema: {type: boolean}}
        - $ref: "#/components/parameters/Revision"
        - $ref: "#/components/parameters/Path"
      responses:
        "200":
          description: The ranges in line order.
          content:
            application/json:
              schema:
                type: object
                properties:
                  commits: {type: array, description: Each commit of ranges once., items: {$ref: "#/components/schemas/Commit"}}
                  ranges:
                    type: array
                    items:
                      type: object
                      properties:
                        start_line: {type: integer, minimum: 1}
                        line_count: {type: integer}
                        commit_id: {$ref: "#/components/schemas/ObjectId"}
        default: {$ref: "#/components/responses/Problem"}

  /api/v1/repositories/{repository}/-/commits:
    parameters:
      - $ref: "#/components/parameters/Repository"
    post:
      operationId: create_commit
      summary: Commit file changes to a ref. Needs write permission.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/CommitRequest"
              required: [message, changes]
              properties:
                changes:
                  type: array
                  items:
                    type: object
                    properties:
                      path: {type: string}
                      path_base64: {type: string, description: Instead of path.}
                      content_base64: {type: string}
                      mode: {enum: ["100644", "100755", "120000"]}
                      delete: {type: boolean, description: Instead of content_base64.}
      responses:
        "201": {$ref: "#/components/responses/NewTip"}
        default: {$ref: "#/components/responses/Problem"}

  /api/v1/repositories/{repository}/-/merge:
    parameters:
      - $ref: "#/components/parameters/Repository"
    post:
      operationId: merge_revision
      summary: Merge, squash or rebase a revision into a ref. Needs write permission. A conflict is 409.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/CommitRequest"
              required: [revision]
              properties:
                revision: {type: string}
                source: {type: string, description: A readable repository of the same pool that has revision.}
                method: {enum: [merge, squash, rebase], default: merge}
                dry_run: {type: boolean}
      responses:
        "200": {$ref: "#/components/responses/NewTip"}
        default: {$ref: "#/components/responses/Problem"}

  /api/v1/repositories/{repository}/-/archive:
    parameters:
      - $ref: "#/components/parameters/Repository"
    get:
      operationId: get_archive
      summary: Download a commit's files.
      parameters:
        - $ref: "#/components/parameters/Revision"
        - {name: format, in: query, schema: {enum: [tar.gz, tar, zip], default: tar.gz}}
      responses:
        "200":
          description: The archive.
          content: {application/gzip: {}, application/x-tar: {}, application/zip: {}}
        default: {$ref: "#/components/responses/Problem"}

  /api/v1/deleted-repositories:
    get:
      operationId: list_deleted_repositories
      summary: List the deleted repositories that can be restored, and that the token is an admin of.
      parameters:
        - $ref: "#/components/parameters/Prefix"
        - $ref: "#/components/parameters/PageSize"
        - $ref: "#/components/parameters/PageToken"
      responses:
        "200":
          description: One page in name order.
          content:
            application/json:
              schema:
                type: object
                properties:
                  repositories:
                    type: array
                    items:
                      type: object
                      properties:
                        id: {type: string}
                        name: {type: string}
                        deleted_at: {type: string, format: date-time}
                  next_page_token: {$ref: "#/components/schemas/PageToken"}
        default: {$ref: "#/components/responses/Problem"}

  /api/v1/deleted-repositories/{id}:
    parameters:
      - {name: id, in: path, required: true, schema: {type: string}}
    delete:
      operationId: purge_repository
      summary: End the retention of a deleted repository. Needs admin permission.
      responses:
        "204": {description: It can no longer be restored.}
        default: {$ref: "#/components/responses/Problem"}

  /api/v1/deleted-repositories/{id}/restore:
    parameters:
      - {name: id, in: path, required: true, schema: {type: string}}
    post:
      operationId: restore_repository
      summary: Restore a deleted repository with its ID, refs and settings, without expires_at. Needs admin permission, on the name that it takes too. A name that is taken is 409.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                name: {type: string, description: By default the name that it had.}
      responses:
        "200": {$ref: "#/components/responses/Repository"}
        default: {$ref: "#/components/responses/Problem"}

  /api/v1/events:
    get:
      operationId: read_events
      summary: Read the changes of all repositories. Needs admin permission on *. An expired cursor is 400.
      parameters:
        - {name: cursor, in: query, description: "Omit it to start at the oldest retained event. `now` gives no events, and a cursor for what follows.", schema: {type: string}}
        - {name: wait_seconds, in: query, description: More than 60 counts as 60., schema: {type: integer, default: 0}}
        - $ref: "#/components/parameters/PageSize"
      responses:
        "200":
          description: The events after the cursor, in order for each repository.
          content:
            application/json:
              schema:
                type: object
                properties:
                  events:
                    type: array
                    items:
                      type: object
                      properties:
                        type: {enum: [create, update, delete, ref_update]}
                        restored: {type: boolean, description: Only in the create that undoes a deletion.}
                        repository_id: {type: string}
                        repository: {type: string}
                        time: {type: string, format: date-time}
                        subject: {type: string}
                        updates: {type: array, items: {$ref: "#/components/schemas/RefUpdate"}}
                  next_cursor: {type: string}
                  has_more: {type: boolean, description: Whether changes from before this request may have further events.}
        default: {$ref: "#/components/responses/Problem"}

  /api/v1/pool-changes:
    get:
      operationId: read_pool_changes
      summary: Read which pools have changed, for a backup. Needs admin permission on * and cluster version 4. A cursor that has expired or predates a tablet recovery is 400.
      parameters:
        - {name: cursor, in: query, description: "`now` gives no changes, and a cursor for what follows.", schema: {type: string, default: now}}
        - $ref: "#/components/parameters/PageSize"
      responses:
        "200":
          description: One change for each event after the cursor, for each of the two pools of a detach, and for ref updates that a damaged ref log hides from the feed.
          content:
            application/json:
              schema:
                type: object
                properties:
                  changes:
                    type: array
                    items:
                      type: object
                      properties:
                        pool_id: {type: string}
                        member: {type: string, description: The repository's key in that pool.}
                        repository_id: {type: string}
                        moved: {type: boolean, description: Whether the change is a detach.}
                  next_cursor: {type: string}
                  has_more: {type: boolean, description: False only if no fault delays a change from before this request.}
        default: {$ref: "#/components/responses/Problem"}

  /api/v1/pools/{pool}/members:
    get:
      operationId: list_pool_members
      summary: List the members of a pool, for a backup. Every pool operation needs admin permission on *.
      parameters:
        - $ref: "#/components/parameters/Pool"
        - $ref: "#/components/parameters/PageSize"
        - $ref: "#/components/parameters/PageToken"
      responses:
        "200":
          description: One page, oldest member first and without refs. A pool that does not exist has no members.
          content:
            application/json:
              schema:
                type: object
                properties:
                  members: {type: array, items: {$ref: "#/components/schemas/PoolMember"}}
                  next_page_token: {$ref: "#/components/schemas/PageToken"}
        default: {$ref: "#/components/responses/Problem"}

  /api/v1/pools/{pool}/members/{member}:
    get:
      operationId: get_pool_member
      summary: Get the settings and all refs of a member, as of one instant.
      parameters:
        - $ref: "#/components/parameters/Pool"
        - {name: member, in: path, required: true, description: The member's key., schema: {type: string}}
      responses:
        "200":
          description: The member.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/PoolMember"}
        default: {$ref: "#/components/responses/Problem"}

  /api/v1/pools/{pool}/pack:
    post:
      operationId: fetch_pool_pack
      summary: Get a thin pack from all objects of a pool. An unknown have is ignored, and an unknown want is a 409.
      parameters:
        - $ref: "#/components/parameters/Pool"
      requestBody:
        required: true
        description: One line per object, with its ID for a want, or ^ and its ID for a have.
        content:
          text/plain: {}
      responses:
        "200":
          description: What the wants reach and the haves do not.
          content:
            application/x-git-packed-objects: {}
        default: {$ref: "#/components/responses/Problem"}

  /api/v1/transfer-records:
    get:
      operationId: list_transfer_records
      summary: List what import, backup and restore have recorded. Every such operation needs admin permission on *.
      parameters:
        - $ref: "#/components/parameters/PageSize"
        - $ref: "#/components/parameters/PageToken"
      responses:
        "200":
          description: One page in key order.
          content:
            application/json:
              schema:
                type: object
                properties:
                  records: {type: array, items: {$ref: "#/components/schemas/TransferRecord"}}
                  next_page_token: {$ref: "#/components/schemas/PageToken"}
        default: {$ref: "#/components/responses/Problem"}

  /api/v1/transfer-records/{key}:
    parameters:
      - {name: key, in: path, required: true, schema: {type: string, pattern: "^[a-z0-9-]{1,100}$"}}
    get:
      operationId: get_transfer_record
      summary: Get a transfer record.
      responses:
        "200":
          description: The record.
          content: {application/json: {schema: {$ref: "#/components/schemas/TransferRecord"}}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: replace_transfer_record
      summary: Replace the record of the given version, or create one with version 0.
      description: The answer is 409 if the version differs.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/TransferRecord"}}}
      responses:
        "200":
          description: The record, with its new version.
          content: {application/json: {schema: {$ref: "#/components/schemas/TransferRecord"}}}
        default: {$ref: "#/components/responses/Problem"}

  /api/v1/ssh-keys:
    post:
      operationId: add_ssh_key
      summary: Register a public key. Every SSH key operation needs admin permission on *.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/SshKey"
              required: [public_key, subject, permission, repositories]
      responses:
        "201": {$ref: "#/components/responses/SshKey"}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: list_ssh_keys
      summary: List public keys.
      parameters:
        - $ref: "#/components/parameters/PageSize"
        - $ref: "#/components/parameters/PageToken"
      responses:
        "200":
          description: One page in ID order.
          content:
            application/json:
              schema:
                type: object
                properties:
                  ssh_keys: {type: array, items: {$ref: "#/components/schemas/SshKey"}}
                  next_page_token: {$ref: "#/components/schemas/PageToken"}
        default: {$ref: "#/components/responses/Problem"}

  /api/v1/ssh-keys/{id}:
    parameters:
      - {name: id, in: path, required: true, schema: {type: string}}
    get:
      operationId: get_ssh_key
      summary: Get a public key.
      responses:
        "200": {$ref: "#/components/responses/SshKey"}
        default: {$ref: "#/components/responses/Problem"}
    patch:
      operationId: update_ssh_key
      summary: Change the given parts of a key's grant.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Grant"}
      responses:
        "200": {$ref: "#/components/responses/SshKey"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: delete_ssh_key
      summary: Revoke a key.
      responses:
        "204": {description: Deleted.}
        default: {$ref: "#/components/responses/Problem"}

  /api/v1/usage:
    get:
      operationId: get_usage
      summary: List the heaviest users of the last 5 minutes. Usage and limits need admin permission on *.
      description: The answer is 412 below cluster version 4.
      parameters:
        - {name: by, in: query, schema: {enum: [subject, repository], default: subject}}
      responses:
        "200":
          description: The totals of all front ends, by descending cpu_seconds.
          content:
            application/json:
              schema:
                type: object
                properties:
                  entries:
                    type: array
                    maxItems: 1000
                    items:
                      type: object
                      properties:
                        key: {type: string, description: The subject or the repository's name.}
                        request_count: {type: integer, format: int64}
                        refusal_count: {type: integer, format: int64, description: The requests that got 429 or 503.}
                        cpu_seconds: {type: number}
                        sent_bytes: {type: integer, format: int64}
        default: {$ref: "#/components/responses/Problem"}

  /api/v1/limits/subjects:
    get:
      operationId: list_subject_limits
      summary: List the rate limits of subjects.
      parameters:
        - $ref: "#/components/parameters/PageSize"
        - $ref: "#/components/parameters/PageToken"
      responses:
        "200": {$ref: "#/components/responses/LimitPage"}
        default: {$ref: "#/components/responses/Problem"}

  /api/v1/limits/subjects/{subject}:
    parameters:
      - {name: subject, in: path, required: true, schema: {type: string, maxLength: 255}}
    get:
      operationId: get_subject_limit
      summary: Get the rate limit of a subject.
      responses:
        "200": {$ref: "#/components/responses/Limit"}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: set_subject_limit
      summary: Limit the requests of a subject in the whole cluster. The excess gets 429 within 15 seconds.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Limit"}}}
      responses:
        "200": {$ref: "#/components/responses/Limit"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: delete_subject_limit
      summary: Lift the rate limit of a subject.
      responses:
        "204": {description: Deleted.}
        default: {$ref: "#/components/responses/Problem"}

  /api/v1/limits/repositories:
    get:
      operationId: list_repository_limits
      summary: List the rate limits of repositories.
      parameters:
        - $ref: "#/components/parameters/PageSize"
        - $ref: "#/components/parameters/PageToken"
      responses:
        "200": {$ref: "#/components/responses/LimitPage"}
        default: {$ref: "#/components/responses/Problem"}

  /api/v1/limits/repositories/{id}:
    parameters:
      - {name: id, in: path, required: true, schema: {type: string, pattern: "^[0-9a-f]{32}$"}}
    get:
      operationId: get_repository_limit
      summary: Get the rate limit of a repository.
      responses:
        "200": {$ref: "#/components/responses/Limit"}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: set_repository_limit
      summary: Limit the requests of a repository in the whole cluster. The excess gets 429 within 15 seconds.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Limit"}}}
      responses:
        "200": {$ref: "#/components/responses/Limit"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: delete_repository_limit
      summary: Lift the rate limit of a repository.
      responses:
        "204": {description: Deleted.}
        default: {$ref: "#/components/responses/Problem"}

  /healthz:
    get:
      operationId: get_health
      summary: Check liveness.
      security: []
      responses:
        "200":
          description: The process is alive.
          content: {text/plain: {}}
        default: {$ref: "#/components/responses/Problem"}

  /readyz:
    get:
      operationId: get_readiness
      summary: Check readiness. A draining front end answers 503.
      security: []
      responses:
        "200":
          description: The front end is serving.
          content: {text/plain: {}}
        default: {$ref: "#/components/responses/Problem"}

  /metrics:
    get:
      operationId: get_metrics
      summary: Get metrics.
      security: []
      responses:
        "200":
          description: Prometheus's text format.
          content: {text/plain: {}}
        default: {$ref: "#/components/responses/Problem"}

  /cache:
    delete:
      operationId: clear_cache
      summary: Empty this front end's store caches and drop its unused object numbers, to measure cold requests. Needs admin permission on *.
      responses:
        "204": {description: The caches are empty.}
        default: {$ref: "#/components/responses/Problem"}

  /status:
    get:
      operationId: get_status_page
      summary: Show the status page. Needs admin permission on *.
      responses:
        "200":
          description: The page.
          content: {text/html: {}}
        default: {$ref: "#/components/responses/Problem"}

components:
  securitySchemes:
    bearer: {type: http, scheme: bearer, description: Reads of a public repository need no token.}
    basic: {type: http, scheme: basic, description: A token as the password or as the user name.}

  parameters:
    Repository:
      name: repository
      in: path
      required: true
      description: The whole name, such as acme/app or group/team/app. Its slashes may be percent-encoded.
      schema: {type: string}
    Pool: {name: pool, in: path, required: true, description: The pool's ID., schema: {type: string}}
    Prefix: {name: prefix, in: query, schema: {type: string}}
    PageSize: {name: page_size, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
    PageToken: {name: page_token, in: query, schema: {type: string}}
    Revision: {name: revision, in: query, description: A ref name or an ID., schema: {type: string, default: HEAD}}
    Path: {name: path, in: query, description: Relative to the root., schema: {type: string}}
    Source: {name: source, in: query, description: The pool member that has revision., schema: {type: string}}

  responses:
    NewTip:
      description: The commit that the ref now has, or would have after a dry run.
      content:
        application/json:
          schema:
            type: object
            properties:
              commit_id: {$ref: "#/components/schemas/ObjectId"}
              tree_id: {$ref: "#/components/schemas/ObjectId"}
              old_id: {$ref: "#/components/schemas/ObjectId", description: "With on_current_tip: the tip that the request was applied to."}
    Repository:
      description: The repository.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Repository"}
    SshKey:
      description: The key.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/SshKey"}
    Limit:
      description: The limit.
      content: {application/json: {schema: {$ref: "#/components/schemas/Limit"}}}
    LimitPage:
      description: One page in key order.
      content:
        application/json:
          schema:
            type: object
            properties:
              limits:
                type: array
                items:
                  $ref: "#/components/schemas/Limit"
                  properties:
                    key: {type: string, description: The subject or the repository's ID.}
              next_page_token: {$ref: "#/components/schemas/PageToken"}
    Problem:
      description: An error. After 429 or 503 nothing changed; after 504 the outcome is unknown.
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}

  schemas:
    Limit:
      type: object
      required: [requests_per_second]
      properties:
        requests_per_second: {type: number, minimum: 0, maximum: 1000000000, description: 0 blocks.}
    TransferRecord:
      type: object
      required: [version, value]
      properties:
        key: {type: string, readOnly: true}
        version: {type: integer, format: int64}
        value: {type: object, description: At most 128 KiB of JSON.}
    ObjectId: {type: string, pattern: "^[0-9a-f]{40}([0-9a-f]{24})?$"}
    ObjectFormat: {type: string, enum: [sha1, sha256], default: sha1, description: Never changes. A fork has its parent's.}
    PageToken: {type: [string, "null"], description: Null on the last page.}
    Problem:
      type: object
      properties:
        title: {type: string}
        status: {type: integer}
        detail: {type: string}
        conflicts: {type: array, items: {type: string}, description: The paths at which a merge failed.}
        conflicts_base64: {type: array, items: {type: [string, "null"]}}
    CommitRequest:
      type: object
      required: [ref, author]
      properties:
        ref: {type: string, examples: [refs/heads/main]}
        old_id: {$ref: "#/components/schemas/ObjectId", description: Required unless on_current_tip is true.}
        on_current_tip: {type: boolean, default: false, description: "Instead of old_id: applies the request to the tip that ref has at its turn."}
        message: {type: string}
        author: {$ref: "#/components/schemas/Person"}
        committer: {$ref: "#/components/schemas/Person"}
    Settings:
      type: object
      properties:
        id: {type: string, description: "Immutable. Only a restore, by an admin of *, sets it on creation."}
        name: {type: string, examples: [acme/app]}
        default_branch: {type: string}
        default_branch_base64: {type: string, description: "The bytes of a default_branch that is not UTF-8. A request must have both fields. With them, it can also name a branch that starts with refs/heads/ or has over 1,000 characters."}
        public: {type: boolean}
        allow_force_push: {type: boolean}
        max_size_bytes: {type: [integer, "null"], description: The limit of size_bytes. Null or 0 sets none.}
        retention_seconds: {type: [integer, "null"], minimum: 0, maximum: 315360000, description: "How long the repository after its deletion, and history that a ref has lost, can be restored. Null or absent for the front ends' retention_period. A fork does not inherit it."}
        expires_at: {type: [string, "null"], format: date-time, description: The repository is deleted within a minute after this time. Null or absent for never.}
        hidden_ref_prefixes: {type: array, items: {type: string}}
        protected_ref_prefixes: {type: array, items: {type: string}}
        confirm_settings: {type: boolean, writeOnly: true, description: True clears has_unconfirmed_settings.}
    Repository:
      $ref: "#/components/schemas/Settings"
      properties:
        object_format: {$ref: "#/components/schemas/ObjectFormat"}
        size_bytes: {type: integer, description: The uncompressed size of all that the refs reach.}
        pool: {$ref: "#/components/schemas/Pool"}
        has_unconfirmed_settings: {type: boolean, description: Present after a tablet recovery. Only admins can then use the refs.}
    Pool:
      description: The live segments of the pool, on one replica. Every field but id needs admin permission on *.
      type: object
      properties:
        id: {type: string}
        stored_bytes: {type: integer}
        chunk_count: {type: integer}
        object_count: {type: integer}
        segment_count: {type: integer}
    PoolMember:
      type: object
      properties:
        key: {type: string, description: "Identifies the repository within its pool, whatever its name."}
        fingerprint: {type: string, description: Equal for two instants only if the settings and refs are.}
        repository: {$ref: "#/components/schemas/Repository"}
        refs:
          type: object
          description: Object IDs by ref name. Each character of a name stands for one byte.
          additionalProperties: {$ref: "#/components/schemas/ObjectId"}
    MaintenanceReport:
      description: The counts and object IDs need admin permission on *.
      type: object
      properties:
        removed_object_count: {type: integer}
        verified_object_count: {type: integer}
        repaired_copy_count: {type: integer}
        lost_object_count: {type: integer}
        pool_id: {type: string, description: The pool of the repository when the tasks started.}
        lost_object_ids: {type: array, items: {$ref: "#/components/schemas/ObjectId"}}
        affected_repositories: {type: array, items: {type: string}}
        repaired_repositories: {type: array, items: {type: string}}
        has_unverified_copies: {type: boolean, description: Whether a storage node did not check or repair all its copies.}
        unverified_nodes: {type: array, items: {type: string}, description: The IDs of those nodes. Needs admin permission on *.}
    Ref:
      type: object
      required: [name, id]
      properties:
        name: {type: string}
        name_base64: {type: string, description: Only if name is not UTF-8.}
        id: {$ref: "#/components/schemas/ObjectId"}
        peeled_id: {$ref: "#/components/schemas/ObjectId"}
        commit: {description: Only with commit=true., oneOf: [{$ref: "#/components/schemas/Commit"}, {type: "null"}]}
    RefUpdate:
      description: An ID of 40 zeros, or 64 in a sha256 repository, stands for an absent ref.
      type: object
      required: [name, old_id, new_id]
      properties:
        name: {type: string}
        name_base64: {type: string, readOnly: true, description: Only if name is not UTF-8.}
        old_id: {$ref: "#/components/schemas/ObjectId"}
        new_id: {$ref: "#/components/schemas/ObjectId"}
        force: {type: boolean, writeOnly: true, description: Allows a non-fast-forward. Needs admin permission.}
        restore: {type: boolean, writeOnly: true, description: "Implies force, and allows a new_id that the ref log shows a ref losing within the retention period."}
    RefLogEntry:
      type: object
      properties:
        cursor: {type: string}
        time: {type: string, format: date-time}
        subject: {type: string}
        updates: {type: array, items: {$ref: "#/components/schemas/RefUpdate"}}
    Person:
      type: [object, "null"]
      properties:
        name: {type: string}
        email: {type: string}
        time: {readOnly: true, type: string, format: date-time}
    Commit:
      type: object
      properties:
        id: {$ref: "#/components/schemas/ObjectId"}
        tree_id: {$ref: "#/components/schemas/ObjectId"}
        parent_ids: {type: array, items: {$ref: "#/components/schemas/ObjectId"}}
        author: {$ref: "#/components/schemas/Person"}
        committer: {$ref: "#/components/schemas/Person"}
        message: {type: string}
        signature: {type: string, description: Only if the commit is signed.}
        signed_payload_base64: {type: string, description: The bytes that signature signs.}
    TreeEntry:
      type: object
      properties:
        path: {type: string, description: Only with recursive=true.}
        path_base64: {type: string, description: Only if path is not UTF-8.}
        name: {type: string}
        mode: {type: string}
        type: {enum: [blob, tree, commit]}
        name_base64: {type: string, description: Only if name is not UTF-8.}
        size_bytes: {type: integer}
        last_commit_id: {$ref: "#/components/schemas/ObjectId"}
        id: {$ref: "#/components/schemas/ObjectId"}
    FileVersion:
      type: [object, "null"]
      properties:
        path: {type: string}
        path_base64: {type: string, description: Only if path is not UTF-8.}
        size_bytes: {type: integer}
        mode: {type: string}
        id: {$ref: "#/components/schemas/ObjectId"}
    FileChange:
      type: object
      properties:
        change: {enum: [add, modify, delete, rename]}
        old_file: {$ref: "#/components/schemas/FileVersion"}
        new_file: {$ref: "#/components/schemas/FileVersion"}
        patch: {type: string, description: Absent with patch=false.}
        patch_base64: {type: string, description: Only if patch is not UTF-8.}
        added_line_count: {type: [integer, "null"]}
        deleted_line_count: {type: [integer, "null"]}
    Grant:
      type: object
      properties:
        subject: {type: string}
        permission: {enum: [read, write, admin]}
        repositories: {type: array, items: {type: string, examples: [acme/app, "acme/*", "*"]}}
        refs:
          type: [array, "null"]
          maxItems: 1000
          items: {type: string, examples: [refs/heads/main, "refs/heads/user-17/*"]}
          description: The only refs that the holder can change. Null removes the limit. Needs cluster version 4.
    SshKey:
      $ref: "#/components/schemas/Grant"
      properties:
        id: {type: string, readOnly: true}
        public_key: {type: string, description: The line of an OpenSSH .pub file.}
        disabled: {type: boolean, readOnly: true, description: Present and true from a tablet recovery until the key's next update.}
