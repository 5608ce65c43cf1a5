# One description of the API's types

## Problem

A field of an order was spelt out in the Go client, the parser's list, the parser's switch, the renderer, three or four schemas of the
OpenAPI file, the TypeScript types and, for a number or a time, the TypeScript converter. Five new fields are coming. The copies had
already drifted: TypeScript lacked the reason `fenced` and several fields of a lane and of the status.

## The source

| Source | Judgement |
|---|---|
| The OpenAPI file, with oapi-codegen for Go | Not built. The released Go types embed each other, have a field outside JSON, and use values for optional fields. Keeping that would take an override on most fields. |
| **The Go client's types**, with invopop/jsonschema | Chosen. The released types stay as they are, and gain only tags. |

`api/describe` joins the derived schemas to the calls, which are still described by hand. It adds what the library lacks: enumerations
from constants, and the dialect of OpenAPI 3.0. json-schema-to-typescript then writes the TypeScript types, after a script has renamed
the fields to camelCase and chosen `bigint` and `Date`. The server reads each field's limits from the generated file, so it enforces
what it publishes.

## Reading and writing JSON

The aim was to drop the hand-written codec for the JSON library, at a cost of at most 1% of an order's 400 µs.

The figures are for one order of a batch of 1,000, from `BenchmarkParse` and `BenchmarkRender`. The machine was heavily loaded, so
instructions are counted by cachegrind, and a time is the best of at least 40 short runs. That method reproduces the 2.5 µs of
[the first codec](api-codec.md). Median times were about twice the best.

| Parsing | Commit | Instructions | Allocations | µs |
|---|---|---|---|---|
| Before: a walk with a list and a switch of the fields | 3a7ab49 | 42,000 | 8 | 2.4 |
| `json.Unmarshal` with hooks, after splitting the batch | 6f4b301 | 99,000 | 38 | 9.6 |
| The same in one pass, with hooks for the common types | 2f00c31 | 75,000 | 22 | 8.2 |
| **A walk over the library's tokens, directed by the schema** | 362d944 | 53,000 | 12 | 4.1 |

The guess was that `json.Unmarshal` would cost nothing, as it had when measured without any rule. But it tells a hook only a value's
type. To take lenient forms, apply each field's limit and blame the first fault in the text, a hook has to run for every value and find
its field by address. That was slower than the walk and no shorter. The walk lists no fields.

| Rendering | Commit | Instructions | Allocations | µs |
|---|---|---|---|---|
| **By hand, as before** | 362d944 | 12,000 | 1 | 0.65 |
| Filling `client.Order`, and `json.Marshal` with a hook | 6f4b301 | 66,000 | 16 | 10.3 |
| The same without the hook | 2f00c31 | 58,000 | 15 | 4.9 |

The earlier figure for the library, 2.7 µs, left out filling the struct. The library also scans hex for characters to escape, and
allocates for each address, each `data` and each time that it may omit. Reusing one struct for a whole batch changed little. And
`client.Order` omits zeros that replies must show, such as `revision`, which took six more types to undo.

So the library would add 1.1% by rendering alone, and 2.5% with parsing. Orders and events stay hand-written, and the other replies use
the library, as before. The change as a whole adds 1.7 µs, or 0.4%. The cluster's benchmark was not run for it.

## Behaviour

113,635 requests went to the old and the new server over HTTP: each field with about 150 odd values, random bodies with several faults
each, damaged syntax, the limits, and the fuzzers' 563 inputs. Every status, code, field, shown order and request to the store was the
same. Three messages differ: the list of known fields is in another order, a bad `mode` is worded like any other enumeration, and 63
syntax errors are worded or placed differently by the library.

Each released TypeScript type is assignable to its new form, and the reverse.

## Adding a field

`priority`, an enumeration, was added on a scratch copy. It took three files besides the docs: `client/orders.go`, `order.Spec`, and
`api/convert.go`, once for each direction. Its schema, TypeScript type, refusals and spelling suggestion followed. A test fails until
the tests' full order has the field, and the field survives being saved and shown.
