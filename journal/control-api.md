# The OpenAPI document routes the admin API

## Problem

The admin port had one token and a chain of path comparisons. Each handler parsed its own fields and ignored unknown ones, so `ban=600` in place of
`ban_s=600` would have stopped a stream without a ban. A backend also needs a description that cannot differ from the server.

## Options

| Option | Verdict |
| --- | --- |
| Routes in C++, a separate document, and a test that compares them | Every limit is written twice, and the test sees only the requests that it makes. |
| Generate the document from a C++ table | Reply schemas and descriptions in C++ are long, and the document exists only after a build. |
| **Embed the document, and route, authorize and validate by it** | Each limit is written once. A relay whose handlers and operations differ does not start. |
| A general JSON Schema validator in the relay | Requests are flat, and query parameters need a conversion before validation anyway. |

The relay validates requests only. The tests validate every reply with `jsonschema`, and derive a case from each scope and limit in the document.

Scopes are ordered (`read`, `moderate`, `operate`), with one token file each. A list of tokens with arbitrary scopes would need a file format; three files reuse
the key files' reloading and rotation.

The cost is that an unknown field now gets 400 where 0.3.1 ignored it.
