openapi: 3.1.0
info:
  title: Kestrel photo search
  version: "1"
  description: >-
    Every operation and field of the HTTP API. docs/api.md has its conventions, errors and limits,
    and docs/concepts.md defines the terms.


    Every response has the header X-Request-Id. It repeats that of the request if that has 1 to 128
    printable ASCII characters, and is generated otherwise. It is no part of an idempotent write.
    A missing Host in HTTP/1.1, a repeated Host, Authorization or Idempotency-Key, and Content-Range
    in a PUT get 400. A gateway does not start a request whose client has disconnected, or has shut
    down its sending side for 100 ms. It sends a TCP keepalive probe on an idle connection every 30 s.


    No resource has an entity tag or a modification date. Conditions on dates are ignored, and a
    request with a false condition changes nothing. If-Match with tags gets 412, and so does
    `If-Match: *` unless a GET of the path would succeed. If such a GET would succeed,
    `If-None-Match: *` gets 304 in a GET and 412 otherwise, as it does in the DELETE of a key. Rules
    cannot be created conditionally, so it gets 400 in the PUT for a merchant without any.
security: [{bearerKey: []}]

x-error-responses: &errors
  4XX: {$ref: "#/components/responses/Error"}
  "503": {$ref: "#/components/responses/Error"}
x-write-operation: &write
  tags: [write]
  parameters: [{$ref: "#/components/parameters/IdempotencyKey"}]
  responses:
    <<: *errors
    "200": {$ref: "#/components/responses/Saved"}
    "507": {$ref: "#/components/responses/Error"}
x-list-operation: &list
  tags: [read]
  parameters:
    - {$ref: "#/components/parameters/MinLogPosition"}
    - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
    - {name: cursor, in: query, schema: {type: string, pattern: "^(0|[1-9][0-9]*)?$"}}
  responses:
    <<: *errors
    "200":
      description: One page. The last has no `next_cursor`.
      content: {application/json: {schema: {$ref: "#/components/schemas/ImagePage"}}}

paths:
  /v1/search:
    post:
      operationId: search
      summary: Find the nearest products that a buyer may see
      tags: [search]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SearchRequest"}}}
      responses:
        <<: *errors
        "200":
          description: The hits, best first, and the ranges that were searched.
          content: {application/json: {schema: {$ref: "#/components/schemas/SearchResponse"}}}
  /v1/images:
    post:
      <<: *write
      operationId: upload_images
      summary: Add or replace images
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Upload"}}}
  /v1/images/delete:
    post:
      <<: *write
      operationId: delete_images
      summary: Delete images
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ImageIds"}}}
  /v1/products/delist:
    post:
      <<: *write
      operationId: delist_products
      summary: Hide products until they are relisted
      requestBody: {$ref: "#/components/requestBodies/ProductIds"}
  /v1/products/relist:
    post:
      <<: *write
      operationId: relist_products
      summary: Show delisted products again
      requestBody: {$ref: "#/components/requestBodies/ProductIds"}
  /v1/products/delete:
    post:
      <<: *write
      operationId: delete_products
      summary: Delete every image of these products
      requestBody: {$ref: "#/components/requestBodies/ProductIds"}
  /v1/products/attributes:
    post:
      <<: *write
      operationId: change_product_attributes
      summary: Set and unset attributes of the images that products have now
      description: >-
        The images keep their tier and `uploaded_at`. An undeclared name, a wrong type, or a name in
        both `set` and `unset` gets 400. A request may mix changes with and without a version.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ProductAttributeChanges"}}}
  /v1/products/{id}/images:
    parameters: [{$ref: "#/components/parameters/Id"}]
    put:
      <<: *write
      operationId: replace_product_images
      summary: Atomically replace all of a product's images
      description: >-
        The image IDs must be distinct. An empty list deletes the product's images. The old images
        are deleted even if they have another merchant or come from a later import. An image of
        another product moves to this one. The product stays listed or delisted. The write is paced
        and limited like an upload.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ProductImages"}}}
    get:
      operationId: list_product_images
      summary: List a product's images by ascending ID
      description: >-
        The images have no vectors or attributes, and an unknown product has no images. Each page
        has its own log position, so pass `limit=1000` to read a whole set while it may be replaced.
      <<: *list
  /v1/merchants/delete:
    post:
      <<: *write
      operationId: delete_merchants
      summary: Delete every image of these merchants
      description: >-
        With versions, it spares the images that a higher version has saved. It can then take
        several requests, so send it again after a 503. A retry continues where the last attempt
        stopped, through any gateway and with or without its Idempotency-Key. After an hour it
        starts again with the remaining images.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/MerchantIds"}}}
  /v1/merchants/visibility:
    post:
      <<: *write
      operationId: change_visibility
      summary: Change visibility rules
      description: >-
        A request names at most 250,000 regions in total. A change that contradicts itself, such as
        approving and revoking one buyer, gets 400.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/VisibilityChanges"}}}
  /v1/merchants/{id}/visibility:
    parameters: [{$ref: "#/components/parameters/Id"}]
    put:
      <<: *write
      operationId: replace_visibility
      summary: Replace all of a merchant's rules
      description: The body may repeat the path's ID as `merchant_id`.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Rules"}}}
    get:
      operationId: get_visibility
      summary: Get a merchant's rules
      description: >-
        An unknown merchant gets 404. Long lists are sent in chunks, all from one state of the
        rules.
      tags: [read]
      parameters: [{$ref: "#/components/parameters/MinLogPosition"}]
      responses:
        <<: *errors
        "200":
          description: The rules. `mode` is absent until one is set.
          content: {application/json: {schema: {$ref: "#/components/schemas/Visibility"}}}
  /v1/merchants/attributes:
    post:
      <<: *write
      operationId: change_merchant_attributes
      summary: Set and unset attributes of merchants
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/MerchantAttributeChanges"}}}
  /v1/merchants/{id}/attributes:
    parameters: [{$ref: "#/components/parameters/Id"}]
    get:
      operationId: get_merchant_attributes
      summary: Get a merchant's attributes
      tags: [read]
      parameters: [{$ref: "#/components/parameters/MinLogPosition"}]
      responses:
        <<: *errors
        "200":
          description: The values that are set. An unknown merchant has none.
          content: {application/json: {schema: {$ref: "#/components/schemas/MerchantAttributes"}}}
  /v1/merchants/{id}/images:
    parameters: [{$ref: "#/components/parameters/Id"}]
    get:
      operationId: list_images
      summary: List a merchant's images by ascending ID
      description: The images have no vectors or attributes. Each page has its own log position.
      <<: *list
  /v1/images/{id}:
    get:
      operationId: get_image
      summary: Get an image with its vector
      tags: [read]
      parameters:
        - {$ref: "#/components/parameters/Id"}
        - {$ref: "#/components/parameters/MinLogPosition"}
      responses:
        <<: *errors
        "200":
          description: The image.
          content: {application/json: {schema: {$ref: "#/components/schemas/Image"}}}
  /v1/count:
    post:
      operationId: count_images
      summary: Count the undeleted images of each tier
      tags: [read]
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/CountRequest"}}}
      responses:
        <<: *errors
        "200":
          description: The counts of the partitions that answered.
          content: {application/json: {schema: {$ref: "#/components/schemas/Counts"}}}
  /v1/status:
    get:
      operationId: get_status
      summary: Get the state of tiers, builds and nodes
      tags: [admin]
      responses:
        <<: *errors
        "200":
          description: The state at `commit_position`.
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
  /v1/admin/handoff:
    post:
      operationId: request_handoff
      summary: Move images from the hot tier to the cold tier
      description: >-
        The position or time must not be in the future. A position inside the replacement of a
        product's images moves the whole replacement, and the reply has the resulting
        `up_to_position`. The handoff is complete when the status's `watermark` reaches that
        position or, for a time, when its `pending_builds` is 0.
      tags: [admin]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Handoff"}}}
      responses: {<<: *errors, "202": {$ref: "#/components/responses/Success"}}
  /v1/admin/rebuild:
    post:
      operationId: request_rebuild
      summary: Rewrite every partition without its deleted rows
      description: >-
        The reply follows once the status counts it in `pending_builds`. It is complete when that is
        0.
      tags: [admin]
      requestBody: &empty_body
        content: {application/json: {schema: {type: object, additionalProperties: false}}}
      responses: {<<: *errors, "202": {$ref: "#/components/responses/Success"}}
  /v1/admin/attributes:
    get:
      operationId: list_attributes
      summary: List the declared attributes
      tags: [admin]
      responses:
        <<: *errors
        "200":
          description: The attributes, in order of declaration.
          content: {application/json: {schema: {$ref: "#/components/schemas/Declarations"}}}
    post:
      operationId: declare_attribute
      summary: Declare an attribute of products or merchants
      description: >-
        A declaration is permanent, and holds on every gateway once it has replied. Repeating it
        gets 201, and another with the same name gets 409. The declarations and tags that an import
        has added remain if it fails or is aborted.
      tags: [admin]
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Declaration"}}}
      responses: {<<: *errors, "201": {$ref: "#/components/responses/Saved"}}
  /v1/admin/erasures:
    post:
      operationId: request_erasure
      summary: Delete images, and remove their data from every file of the cluster
      description: >-
        Also suspends the merchants, and removes their buyer lists and attributes. Once an attribute
        of products is declared, it includes the products in which only these merchants have images.
        It then takes a step for each 1,000 images, so repeat it after a 503, and gets 409 during the
        first bulk import.
      tags: [admin]
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ErasureRequest"}}}
      responses:
        <<: *errors
        "202":
          description: The images are deleted, and the erasure has begun.
          content: {application/json: {schema: {$ref: "#/components/schemas/ErasureAccepted"}}}
  /v1/admin/erasures/{id}:
    get:
      operationId: get_erasure
      summary: Get the state of an erasure
      tags: [admin]
      parameters: [{$ref: "#/components/parameters/Id"}]
      responses:
        <<: *errors
        "200":
          description: The erasure.
          content: {application/json: {schema: {$ref: "#/components/schemas/Erasure"}}}
  /v1/admin/keys:
    get:
      operationId: list_keys
      summary: List API keys
      tags: [admin]
      responses:
        <<: *errors
        "200":
          description: The keys, without their secrets.
          content: {application/json: {schema: {$ref: "#/components/schemas/Keys"}}}
    post:
      operationId: create_key
      summary: Create an API key
      description: Only the secret's hash is stored. An existing name gets 409.
      tags: [admin]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/KeyRequest"}}}
      responses:
        <<: *errors
        "201":
          description: The only response that contains the secret `key`.
          content: {application/json: {schema: {$ref: "#/components/schemas/Key"}}}
  /v1/admin/keys/{name}:
    delete:
      operationId: delete_key
      summary: Revoke an API key
      description: Revokes all of its secrets. The last key with the admin scope gets 409.
      tags: [admin]
      parameters: &key_name
        - {name: name, in: path, required: true, schema: {$ref: "#/components/schemas/KeyName"}}
      responses: {<<: *errors, "200": {$ref: "#/components/responses/Success"}}
  /v1/admin/keys/{name}/rotate:
    post:
      operationId: rotate_key
      summary: Add a secret to an API key, which keeps its idempotency keys
      description: A key that already has 10 secrets gets 409.
      tags: [admin]
      parameters: *key_name
      requestBody: *empty_body
      responses:
        <<: *errors
        "201":
          description: The only response that contains the new secret. The old ones stay valid.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [name, secret_id, key]
                properties:
                  name: {$ref: "#/components/schemas/KeyName"}
                  secret_id: {type: string, description: The first 8 hexadecimal digits of the SHA-256 of `key`.}
                  key: {type: string}
  /v1/admin/keys/{name}/retire:
    post:
      operationId: retire_secrets
      summary: Revoke all secrets of an API key but one
      description: A secret ID that the key does not have gets 409.
      tags: [admin]
      parameters: *key_name
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [keep]
              properties: {keep: {type: string, description: The ID of the secret that stays valid.}}
      responses: {<<: *errors, "200": {$ref: "#/components/responses/Success"}}
  /livez:
    get:
      operationId: get_liveness
      summary: Check that the gateway is running
      security: []
      responses: {"200": {$ref: "#/components/responses/Success"}}
  /readyz:
    get:
      operationId: get_readiness
      summary: Check that a load balancer should use the gateway
      description: >-
        Gives 503 with the code `draining` during a drain. After a start, it waits up to 1 s for the
        connections to search nodes. A gateway opens its port once it is ready, or after about 2 s.
      security: []
      responses: {<<: *errors, "200": {$ref: "#/components/responses/Success"}}
  /metrics:
    get:
      operationId: get_metrics
      summary: Get Prometheus metrics
      security: []
      responses:
        "200": {description: The text exposition format., content: {text/plain: {}}}

tags:
  - {name: search, description: Needs the search or admin scope.}
  - {name: read, description: "Needs the read, write or admin scope."}
  - {name: write, description: Needs the write or admin scope.}
  - {name: admin, description: Needs the admin scope.}

components:
  securitySchemes:
    bearerKey: {type: http, scheme: bearer}
  parameters:
    Id:
      name: id
      in: path
      required: true
      example: "1"
      schema: {$ref: "#/components/schemas/IdString"}
    MinLogPosition:
      {name: min_log_position, in: query, schema: {$ref: "#/components/schemas/Decimal"}}
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      description: >-
        Repeated within 24 hours with the same API key, it returns the first successful reply, with
        its `stale_ids`, and changes nothing. With another path or body it gets 409, as it does if a
        revoked API key saved the same write with it, unless that has versions or is a listing
        change without an effect. Whitespace, the order of fields and the notation of numbers do not
        make a body different. Another API key's use of the same value is another write, but all
        secrets of a rotated key count as one key.
      schema: {type: string, minLength: 1, maxLength: 255}
  requestBodies:
    ProductIds:
      required: true
      content: {application/json: {schema: {$ref: "#/components/schemas/ProductIds"}}}
  responses:
    Success:
      description: The request succeeded.
      content: {application/json: {schema: {type: object}}}
    Saved:
      description: A majority of log replicas has saved the write.
      content: {application/json: {schema: {$ref: "#/components/schemas/Saved"}}}
    Error:
      description: The request failed. After `log_unavailable`, a write may or may not be saved.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
  schemas:
    Decimal: {type: string, pattern: "^[0-9]+$", description: An unsigned 64-bit integer.}
    Uint64:
      oneOf:
        - {$ref: "#/components/schemas/Decimal"}
        - &uint64 {type: integer, minimum: 0, maximum: 18446744073709551615}
    IdString:
      type: string
      pattern: "^(0|[1-9][0-9]*)$"
      description: >-
        An unsigned 64-bit integer without a leading zero, so that "00123" and "123" cannot name one
        item.
    Id:
      oneOf: [{$ref: "#/components/schemas/IdString"}, *uint64]
    WriteIds: {type: array, minItems: 1, maxItems: 1000, items: {$ref: "#/components/schemas/Id"}}
    CategoryId: {type: integer, minimum: 0, maximum: 65535}
    FilterIds: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/Id"}}
    BuyerIds: {type: array, maxItems: 1000000, items: {$ref: "#/components/schemas/Id"}}
    Region:
      type: string
      minLength: 1
      maxLength: 32
      pattern: "^[!-~]([ -~]*[!-~])?$"
      description: A label without a hierarchy. It is case-insensitive, and returned in upper case.
    Regions: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/Region"}}
    Time: {type: string, format: date-time}
    Timeout: {type: integer, minimum: 1, maximum: 60000}
    Score:
      type: number
      minimum: -1
      maximum: 1
      description: >-
        The cosine similarity with the stored vector, which is within about 0.0003 of that with
        the uploaded one.
    Vector:
      {type: array, minItems: 64, maxItems: 64, items: {type: number}, examples: [&vector [
        1,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,
        0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0]]}
    Tier: {type: string, enum: [hot, cold]}
    Mode: {type: string, enum: [public, approved_only, suspended]}
    KeyName: {type: string, pattern: "^[A-Za-z0-9._-]{1,64}$"}
    Scopes:
      {type: array, minItems: 1, maxItems: 4, items: {type: string, enum: [search, read, write, admin]}}
    Version:
      $ref: "#/components/schemas/Uint64"
      description: Chosen by the client. An item applies only if it is above the stored version.
    Model: {type: string, description: The encoder. It gets 409 if the setting embedding.model differs.}
    AttributeName: {type: string, pattern: "^[a-z][a-z0-9_]{0,31}$"}
    AttributeInteger: {type: integer, minimum: -2147483648, maximum: 2147483647}
    Tags:
      type: array
      maxItems: 1000
      items: {type: string, minLength: 1, maxLength: 32, description: At most 32 bytes of UTF-8.}
      description: A set of strings, which are compared byte for byte and returned sorted.
    AttributeValues:
      description: By declared name. An empty set of tags is unset.
      type: object
      additionalProperties:
        oneOf:
          - {$ref: "#/components/schemas/AttributeInteger"}
          - {type: boolean}
          - {$ref: "#/components/schemas/Tags"}

    Declaration:
      type: object
      examples: [{name: ship_from, type: tags, target: merchant}]
      additionalProperties: false
      required: [name, type]
      properties:
        name:
          $ref: "#/components/schemas/AttributeName"
          description: Unique across both targets, and not the name of a field of import files.
        type: {type: string, enum: [integer, boolean, tags]}
        target: {type: string, enum: [product, merchant], default: product}
    Declarations:
      type: object
      additionalProperties: false
      required: [attributes]
      properties:
        attributes: {type: array, items: {$ref: "#/components/schemas/Declaration"}}
    ProductAttributeChanges:
      type: object
      examples: [{changes: [{product_id: "10", set: {price_cents: 990}}]}]
      additionalProperties: false
      required: [changes]
      properties:
        changes:
          type: array
          minItems: 1
          maxItems: 1000
          items:
            type: object
            additionalProperties: false
            required: [product_id]
            properties:
              product_id: {$ref: "#/components/schemas/Id"}
              set: &set {$ref: "#/components/schemas/AttributeValues"}
              unset: &unset {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/AttributeName"}}
              version: {$ref: "#/components/schemas/Version"}
    MerchantAttributeChanges:
      type: object
      examples: [{changes: [{merchant_id: "1", set: {ship_from: [TR]}}]}]
      additionalProperties: false
      required: [changes]
      properties:
        changes:
          type: array
          minItems: 1
          maxItems: 1000
          items:
            type: object
            additionalProperties: false
            required: [merchant_id]
            properties:
              merchant_id: {$ref: "#/components/schemas/Id"}
              set: *set
              unset: *unset
              version: {$ref: "#/components/schemas/Version"}
    MerchantAttributes:
      type: object
      additionalProperties: false
      required: [merchant_id, attributes]
      properties:
        merchant_id: {$ref: "#/components/schemas/Decimal"}
        attributes: {$ref: "#/components/schemas/AttributeValues"}
    Filter:
      description: >-
        Conditions that must all hold at `as_of_position`, by `NAME` or `merchant.NAME`. An
        undeclared name gets 400. `in: []` and `any: []` match nothing. `{}`, `all: []` and `none:
        []` match everything. Otherwise an unset value satisfies only `none`. A product is
        represented by its best matching image.
      type: object
      additionalProperties:
        description: Integers take `eq` to `in`, booleans `eq`, and tags `any`, `all` and `none`.
        type: object
        additionalProperties: false
        properties:
          eq: {oneOf: [{$ref: "#/components/schemas/AttributeInteger"}, {type: boolean}]}
          gt: {$ref: "#/components/schemas/AttributeInteger"}
          gte: {$ref: "#/components/schemas/AttributeInteger"}
          lt: {$ref: "#/components/schemas/AttributeInteger"}
          lte: {$ref: "#/components/schemas/AttributeInteger"}
          in: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/AttributeInteger"}}
          any: {$ref: "#/components/schemas/Tags"}
          all: {$ref: "#/components/schemas/Tags"}
          none: {$ref: "#/components/schemas/Tags"}
    Buyer:
      type: object
      additionalProperties: false
      required: [id]
      properties:
        id: {$ref: "#/components/schemas/Id"}
        region: {$ref: "#/components/schemas/Region"}
    SearchRequest:
      type: object
      examples: [{vector: *vector, buyer: {id: "7", region: DE}}]
      additionalProperties: false
      required: [buyer]
      oneOf: [{required: [vector]}, {required: [image_id]}]
      anyOf: [{properties: {tiers: {enum: [hot, all]}}}, {required: [match_score]}]
      properties:
        vector: {$ref: "#/components/schemas/Vector"}
        image_id:
          $ref: "#/components/schemas/Id"
          description: >-
            Searches with the vector of this stored image, or gets 404 unless the buyer may see it.
            The lookup has its own log position, with the same bound of 4 s. It gets 503
            `incomplete_coverage` if the image is not found and a partition did not answer.
        buyer:
          $ref: "#/components/schemas/Buyer"
          description: The buyer whose visibility applies.
        limit:
          type: integer
          minimum: 1
          maximum: 100
          default: 10
          description: The number of hits. Among equal scores, the newest upload ranks first.
        group_by:
          type: string
          enum: [product, none]
          default: product
          description: Whether to return only the best image of each product.
        tiers:
          type: string
          enum: [hot, all, auto]
          default: all
          description: >-
            With `auto`, the cold tier is searched only if no hot hit reaches `match_score`.
        match_score:
          $ref: "#/components/schemas/Score"
          description: Required if `tiers` is `auto`.
        merchant_ids:
          $ref: "#/components/schemas/FilterIds"
          description: Only images of these merchants. An empty list matches nothing.
        category_ids:
          type: array
          maxItems: 1000
          items: {$ref: "#/components/schemas/CategoryId"}
          description: Only images of these categories. An empty list matches nothing.
        exclude_merchant_ids: {$ref: "#/components/schemas/FilterIds"}
        filter: {$ref: "#/components/schemas/Filter"}
        max_per_merchant:
          type: integer
          minimum: 1
          maximum: 100
          description: >-
            At most this many hits of one merchant; the next nearest products fill the result. A
            product whose best image is over its merchant's cap may appear with another merchant's
            image. With a `limit` near the number of large merchants, the search may have to score
            every image and can end partial, so raise `timeout_ms`.
        exclude_product_ids: {$ref: "#/components/schemas/FilterIds"}
        exclude_source_product:
          {type: boolean, default: false, description: Omits the product of `image_id`. True requires it.}
        uploaded_after:
          $ref: "#/components/schemas/Time"
          description: An exclusive bound on `uploaded_at`.
        uploaded_before:
          $ref: "#/components/schemas/Time"
          description: An exclusive bound on `uploaded_at`.
        min_score:
          $ref: "#/components/schemas/Score"
          description: An inclusive bound on `score`.
        min_log_position:
          $ref: "#/components/schemas/Uint64"
          description: >-
            Waits until this write is applied, or gets 503 `position_not_reached` at the timeout.
        timeout_ms:
          $ref: "#/components/schemas/Timeout"
          description: >-
            The reply leaves before this time, by default 400. The cold tier is cut off at 75% of
            it. A gateway waits at most 3 s for a silent node, whatever this value is.
        model: {$ref: "#/components/schemas/Model"}
        profile:
          type: boolean
          default: false
          description: >-
            Adds the requests to search nodes. True needs the read scope too, or gets 403.
        allow_partial:
          type: boolean
          default: true
          description: If false, an incomplete answer is 503 `incomplete_coverage`.
        accuracy:
          type: string
          enum: [calibrated, exact_first_hit, exact]
          default: calibrated
          description: >-
            Which hits a complete answer proves to be the nearest: none, the first or all.
    SearchResponse:
      type: object
      additionalProperties: false
      required: [hits, partial, coverage, stats]
      properties:
        hits: {type: array, items: {$ref: "#/components/schemas/Hit"}}
        partial:
          type: boolean
          description: Whether a requested range is not `covered`.
        coverage: {$ref: "#/components/schemas/Coverage"}
        stats: {$ref: "#/components/schemas/SearchStatistics"}
        profile:
          type: array
          items: {$ref: "#/components/schemas/Attempt"}
          description: >-
            The requests to search nodes in the order of sending, without the lookup of `image_id`.
    Attempt:
      type: object
      additionalProperties: false
      required: [node, tier, partitions, took_ms, outcome]
      properties:
        node: {type: string}
        tier: {$ref: "#/components/schemas/Tier"}
        partitions: {type: integer}
        took_ms: {type: number}
        outcome: {enum: [ok, cancelled, timeout, unavailable, overloaded, lagging, not_loaded,
          corrupt, work_limit]}
    Hit:
      type: object
      additionalProperties: false
      required: [image_id, product_id, merchant_id, category_id, tier, uploaded_at, score]
      properties:
        image_id: {$ref: "#/components/schemas/Decimal"}
        product_id: {$ref: "#/components/schemas/Decimal"}
        merchant_id: {$ref: "#/components/schemas/Decimal"}
        category_id: {$ref: "#/components/schemas/CategoryId"}
        tier: {$ref: "#/components/schemas/Tier"}
        uploaded_at: {$ref: "#/components/schemas/Time"}
        score: {$ref: "#/components/schemas/Score"}
        attributes: &image_attributes
          $ref: "#/components/schemas/AttributeValues"
          description: Present once an attribute of products is declared. Absent in lists of images.
    Coverage:
      type: object
      additionalProperties: false
      required: [full, watermark, as_of_position, ranges]
      properties:
        full:
          type: boolean
          description: Whether every range is `covered`.
        watermark:
          $ref: "#/components/schemas/Decimal"
          description: The highest position for which the cold tier answers.
        as_of_position:
          $ref: "#/components/schemas/Decimal"
          description: >-
            The answer is the state at this position, which includes every write acknowledged more
            than 4 s before the request.
        ranges:
          type: array
          items: {$ref: "#/components/schemas/Range"}
          description: >-
            They are inclusive, and together span 1 to `as_of_position`. An empty range is left out,
            so there is no cold one while `watermark` is 0. A tier has several during a first
            import, and while appended images are newer than the oldest hot one. The times of two
            ranges overlap only where imported images are newer than an upload. A range that the
            filters exclude is `covered`.
    Range:
      type: object
      additionalProperties: false
      required: [tier, from_position, to_position, from_time, to_time, status]
      properties:
        tier: {$ref: "#/components/schemas/Tier"}
        from_position: {$ref: "#/components/schemas/Decimal"}
        to_position: {$ref: "#/components/schemas/Decimal"}
        from_time: {$ref: "#/components/schemas/Time"}
        to_time: {$ref: "#/components/schemas/Time"}
        status: {enum: [covered, partial, missing, not_requested]}
        reason: {enum: [timeout, unavailable, overloaded, lagging, not_loaded, corrupt,
          import_pending, work_limit]}
    SearchStatistics:
      description: >-
        The counts and the proof depend on hidden images, so they are 0 and false for a key without
        the read scope.
      type: object
      additionalProperties: false
      required: [partitions_searched, nodes_queried, attempts, extra_attempts, page_reads,
        distances, took_ms]
      properties:
        partitions_searched: {type: integer}
        nodes_queried: {type: integer}
        attempts:
          type: integer
          description: Requests to search nodes.
        extra_attempts:
          type: integer
          description: The hedges and retries among the attempts.
        page_reads: {type: integer}
        distances: {type: integer}
        is_first_hit_exact:
          type: boolean
          description: >-
            Whether the answer is complete and its first hit, or the lack of one, is proved. That
            can happen at any `accuracy`. Gateways of release 0.4.0 omit it.
        took_ms: {type: number}
    Upload:
      type: object
      examples: [{images: [{image_id: "42", product_id: "10", merchant_id: "1", vector: *vector}]}]
      additionalProperties: false
      required: [images]
      properties:
        images:
          {type: array, minItems: 1, maxItems: 1000, items: {$ref: "#/components/schemas/UploadedImage"}}
        model: {$ref: "#/components/schemas/Model"}
    UploadedImage:
      type: object
      additionalProperties: false
      required: [image_id, product_id, merchant_id, vector]
      properties:
        image_id: {$ref: "#/components/schemas/Id"}
        product_id: {$ref: "#/components/schemas/Id"}
        merchant_id: {$ref: "#/components/schemas/Id"}
        category_id: {$ref: "#/components/schemas/CategoryId", default: 0}
        vector: {$ref: "#/components/schemas/Vector"}
        attributes: {$ref: "#/components/schemas/AttributeValues"}
    ProductImages:
      type: object
      examples: [{merchant_id: "1", images: [{image_id: "42", vector: *vector}]}]
      additionalProperties: false
      required: [merchant_id, images]
      properties:
        merchant_id: {$ref: "#/components/schemas/Id"}
        images: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/ProductImage"}}
        model: {$ref: "#/components/schemas/Model"}
        attributes: {$ref: "#/components/schemas/AttributeValues"}
        keep_unchanged:
          type: boolean
          default: false
          description: >-
            An image whose product, merchant, category and vector are unchanged at the write's
            position keeps its tier, `uploaded_at` and `log_position`, and gets the new attributes.
            Vectors are compared after normalization, as float16. The gateway first looks up each
            image. If a partition that may hold one does not answer, the write gets 503
            `incomplete_coverage` and changes nothing.
        version: {$ref: "#/components/schemas/Version"}
    ProductImage:
      type: object
      additionalProperties: false
      required: [image_id, vector]
      properties:
        image_id: {$ref: "#/components/schemas/Id"}
        category_id: {$ref: "#/components/schemas/CategoryId", default: 0}
        vector: {$ref: "#/components/schemas/Vector"}
    ImageIds:
      type: object
      additionalProperties: false
      required: [image_ids]
      properties:
        image_ids: {$ref: "#/components/schemas/WriteIds"}
        versions: {$ref: "#/components/schemas/DeletionVersions"}
    ProductIds:
      type: object
      additionalProperties: false
      required: [product_ids]
      properties:
        product_ids: {$ref: "#/components/schemas/WriteIds"}
        versions: {$ref: "#/components/schemas/Versions"}
    MerchantIds:
      type: object
      additionalProperties: false
      required: [merchant_ids]
      properties:
        merchant_ids: {$ref: "#/components/schemas/WriteIds"}
        versions: {$ref: "#/components/schemas/DeletionVersions"}
    ErasureRequest:
      description: Names at least one ID.
      type: object
      additionalProperties: false
      properties:
        merchant_ids: {$ref: "#/components/schemas/FilterIds"}
        product_ids: {$ref: "#/components/schemas/FilterIds"}
        image_ids: {$ref: "#/components/schemas/FilterIds"}
      example: {image_ids: ["99"]}
    ErasureAccepted:
      type: object
      additionalProperties: false
      required: [id, log_position]
      properties:
        id: {$ref: "#/components/schemas/Decimal"}
        log_position: {$ref: "#/components/schemas/Decimal"}
    Erasure:
      type: object
      additionalProperties: false
      required: [id, state, remaining]
      properties:
        id: {$ref: "#/components/schemas/Decimal"}
        state: {type: string, enum: [running, done]}
        remaining:
          description: Describes what may still hold the data. Empty once it is done.
          type: array
          items: {type: string}
    Versions:
      description: One for each ID.
      type: array
      minItems: 1
      maxItems: 1000
      items: {$ref: "#/components/schemas/Version"}
    DeletionVersions:
      $ref: "#/components/schemas/Versions"
      description: |
        The deletion of an image or merchant spares the images that a higher version has saved. An
        image whose last upload had no version is deleted, with the exceptions below.

        The log lists the images of the latest versioned PUT requests, up to 16 million images and
        requests together. It does not list those of a version that is older than these ("very old"),
        was imported, or is from before release 0.4.0. Every deletion of a merchant below the highest
        such version counts as late. The deletion of an image then first reads its product, or gets
        503 `incomplete_coverage`. An unlisted version spares all images that its product had at the
        latest of these times that has occurred, even those uploaded without a version:

        - For a version of a bulk import: before every upload, so it spares only imported images.
        - For one of `import --as-uploads`, or imported without images: that import.
        - For one that was imported or unlisted before the upgrade to release 0.5.0: that upgrade.
        - For a very old one: the latest PUT that the log no longer lists.

        Until its version expires, a PUT also spares an image that was uploaded again without a
        version before the upgrade to release 0.5.0.
    VisibilityChanges:
      type: object
      additionalProperties: false
      required: [changes]
      properties:
        changes:
          {type: array, minItems: 1, maxItems: 1000, items: {$ref: "#/components/schemas/Change"}}
    Change:
      type: object
      additionalProperties: false
      required: [merchant_id]
      properties:
        merchant_id: {$ref: "#/components/schemas/Id"}
        mode: {$ref: "#/components/schemas/Mode"}
        approve_buyers: {$ref: "#/components/schemas/BuyerIds"}
        revoke_buyers: {$ref: "#/components/schemas/BuyerIds"}
        block_buyers: {$ref: "#/components/schemas/BuyerIds"}
        unblock_buyers: {$ref: "#/components/schemas/BuyerIds"}
        exclude_regions: {$ref: "#/components/schemas/Regions"}
        include_regions: {$ref: "#/components/schemas/Regions"}
        version:
          $ref: "#/components/schemas/Version"
          description: Only with a mode alone, and then in every change of the request.
    Visibility:
      type: object
      additionalProperties: false
      properties: &rules
        merchant_id: {$ref: "#/components/schemas/Id"}
        mode: {$ref: "#/components/schemas/Mode"}
        approved_buyers: {$ref: "#/components/schemas/BuyerIds"}
        blocked_buyers: {$ref: "#/components/schemas/BuyerIds"}
        excluded_regions: {type: array, items: {$ref: "#/components/schemas/Region"}}
    Rules:
      type: object
      additionalProperties: false
      required: [mode]
      properties:
        <<: *rules
        excluded_regions: {$ref: "#/components/schemas/Regions"}
        version: {$ref: "#/components/schemas/Version"}
    Saved:
      type: object
      additionalProperties: false
      required: [log_position]
      properties:
        log_position:
          $ref: "#/components/schemas/Decimal"
          description: >-
            The position of the write's last item. Stale items take no position. If all are stale,
            it is the log's current position, which includes the newer writes.
        stale_ids:
          type: array
          items: {$ref: "#/components/schemas/Decimal"}
          description: >-
            Only after a write with versions. The items that changed nothing, in order. They include
            the images that a late deletion of images spared.
    Image:
      type: object
      additionalProperties: false
      required: [image_id, product_id, merchant_id, category_id, tier, uploaded_at, listed,
        log_position]
      properties:
        image_id: {$ref: "#/components/schemas/Decimal"}
        product_id: {$ref: "#/components/schemas/Decimal"}
        merchant_id: {$ref: "#/components/schemas/Decimal"}
        category_id: {$ref: "#/components/schemas/CategoryId"}
        tier: {$ref: "#/components/schemas/Tier"}
        uploaded_at: {$ref: "#/components/schemas/Time"}
        listed: {type: boolean}
        log_position: {$ref: "#/components/schemas/Decimal"}
        attributes: *image_attributes
        vector:
          $ref: "#/components/schemas/Vector"
          description: Has the precision of the index. Absent in lists of images.
    ImagePage:
      type: object
      additionalProperties: false
      required: [images]
      properties:
        images: {type: array, items: {$ref: "#/components/schemas/Image"}}
        next_cursor: {$ref: "#/components/schemas/Decimal"}
    CountRequest:
      type: object
      additionalProperties: false
      properties:
        min_log_position: {$ref: "#/components/schemas/Uint64"}
        timeout_ms: {$ref: "#/components/schemas/Timeout"}
    Counts:
      type: object
      additionalProperties: false
      required: [hot, cold, partial, coverage]
      properties:
        hot: {type: integer}
        cold: {type: integer}
        partial: {type: boolean}
        coverage: {$ref: "#/components/schemas/Coverage"}
    Handoff:
      type: object
      additionalProperties: false
      minProperties: 1
      maxProperties: 1
      properties:
        up_to_position: {$ref: "#/components/schemas/Uint64"}
        before_time: {$ref: "#/components/schemas/Time"}
    KeyRequest:
      type: object
      examples: [{name: storefront, scopes: [search]}]
      additionalProperties: false
      required: [name, scopes]
      properties:
        name: {$ref: "#/components/schemas/KeyName"}
        scopes: {$ref: "#/components/schemas/Scopes"}
    Key:
      type: object
      additionalProperties: false
      required: [name, scopes, created_at]
      properties:
        name: {$ref: "#/components/schemas/KeyName"}
        scopes: {$ref: "#/components/schemas/Scopes"}
        created_at: {$ref: "#/components/schemas/Time"}
        rotated_at: {$ref: "#/components/schemas/Time"}
        disabled: {type: boolean, description: Present while the key of a restored cluster is not enabled.}
        secret_ids: {type: array, items: {type: string}, description: Only in the list. Oldest first.}
        key: {type: string}
    Keys:
      type: object
      additionalProperties: false
      required: [keys]
      properties:
        keys: {type: array, items: {$ref: "#/components/schemas/Key"}}
    Status:
      type: object
      additionalProperties: false
      required: [healthy, problems, commit_position, watermark, log_leader, controller,
        pending_builds, manifest_version, partitions, tiers, builds, nodes, gateway]
      properties:
        healthy: {type: boolean, description: True if `problems` is empty.}
        problems: {type: array, items: {$ref: "#/components/schemas/Problem"}}
        commit_position: {$ref: "#/components/schemas/Decimal"}
        watermark: {$ref: "#/components/schemas/Decimal"}
        first_position:
          $ref: "#/components/schemas/Decimal"
          description: No image has a lower position. The lower ones are reserved for imports.
        evicted_position:
          $ref: "#/components/schemas/Decimal"
          description: The watermark through which the hot tier has freed its memory.
        log_leader: {type: string}
        controller: {type: string}
        pending_builds: {type: integer}
        manifest_version: {$ref: "#/components/schemas/Decimal"}
        partitions: {type: object, additionalProperties: {type: integer}}
        tiers: {type: object, additionalProperties: {$ref: "#/components/schemas/TierStatus"}}
        erasures:
          type: object
          additionalProperties: false
          required: [running]
          properties:
            running: {type: integer}
            oldest: {$ref: "#/components/schemas/Erasure"}
            oldest_requested_at: {type: string, format: date-time}
        builds: {type: array, items: {$ref: "#/components/schemas/Build"}}
        nodes: {type: array, items: {$ref: "#/components/schemas/Node"}}
        gateway:
          $ref: "#/components/schemas/Gateway"
          description: The gateway that answered.
    Problem:
      type: object
      additionalProperties: false
      required: [code, message]
      properties:
        code:
          enum: [role_unavailable, partition_unavailable, store_error, corruption,
            clock_step, descriptor_limit, build_failing, node_not_ready, replicas_missing,
            zone_imbalance]
        message: {type: string}
    TierStatus:
      type: object
      additionalProperties: false
      required: [from_position, to_position, from_time, to_time, rows, missing_replicas]
      properties:
        from_position: {$ref: "#/components/schemas/Decimal"}
        to_position: {$ref: "#/components/schemas/Decimal"}
        from_time: {$ref: "#/components/schemas/Time"}
        to_time: {$ref: "#/components/schemas/Time"}
        rows: {type: integer}
        capacity_rows: {type: integer}
        recall: {type: number, description: Recall@10 as measured in the background. Absent without samples.}
        best_match_miss_rate: {type: number, description: The share of the same samples whose answer lacks the nearest product.}
        is_best_match_miss_rate_high: {type: boolean}
        recall_sample_count: {type: integer}
        recall_query_sample_count: {type: integer, description: The other samples are stored images.}
        missing_replicas: {type: integer}
    Build:
      type: object
      additionalProperties: false
      required: [id, kind, started_at, tasks, finished_tasks]
      properties:
        id: {$ref: "#/components/schemas/Decimal"}
        kind: {enum: [import, handoff, snapshot, merge, rebuild, split, join]}
        started_at: {$ref: "#/components/schemas/Time"}
        tasks: {type: integer}
        finished_tasks: {type: integer}
        last_error: {type: string}
    Node:
      type: object
      additionalProperties: false
      required: [name, role, address, machine, ready, applied_position, cpu_seconds,
        heartbeat_age_ms, resident_bytes, index_memory_bytes, memory_capacity_bytes, disk_bytes,
        disk_free_bytes, rows, segments, metrics]
      properties:
        name: {type: string}
        role: {type: string}
        address: {type: string}
        machine: {type: string}
        zone: {type: string}
        ready: {type: boolean}
        version: {type: string}
        store_error: {type: string}
        applied_position: {$ref: "#/components/schemas/Decimal"}
        cpu_seconds: {type: number}
        heartbeat_age_ms: {type: integer}
        resident_bytes: {type: integer}
        index_memory_bytes: {type: integer}
        memory_capacity_bytes: {type: integer}
        disk_bytes: {type: integer}
        disk_free_bytes: {type: integer}
        rows: {type: integer}
        segments: {type: integer}
        metrics: {type: object, additionalProperties: {type: [number, "null"]}}
    Gateway:
      type: object
      additionalProperties: false
      required: [name, ready, applied_position]
      properties:
        name: {type: string}
        ready: {type: boolean}
        applied_position: {$ref: "#/components/schemas/Decimal"}
    Error:
      type: object
      additionalProperties: false
      required: [error]
      properties:
        error: {$ref: "#/components/schemas/ErrorDetail"}
    ErrorDetail:
      type: object
      additionalProperties: false
      required: [code, message]
      properties:
        code: {enum: [invalid_argument, unauthenticated, permission_denied, not_found,
          method_not_allowed, request_timeout, conflict, body_too_large, headers_too_large,
          unsupported_encoding, precondition_failed,
          overloaded, visibility_unconfirmed, position_not_reached, incomplete_coverage,
          deletion_in_progress, log_unavailable, draining, insufficient_storage]}
        message: {type: string}
