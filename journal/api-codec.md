# Parsing, rendering and the HTTP server

[One description of the types](api-schema.md) has since replaced this parser, and measured the renderer again.

## Problem

At 2,000 orders a second per core, an order has 500 µs of CPU across all roles, and a burst of 12,000 must be ready in 500 ms.
The API also has to be strict, since a misspelt `preconditions` must not pass, and one bad order must not spoil its batch.

All figures are from one shared 32-core AMD EPYC, at a load average of 10 to 19. The order has five words of calldata, two
preconditions and three checksummed addresses. `BenchmarkParse` and `BenchmarkRender` keep both sides of the first two choices.

## Parsing

| | Per order |
|---|---|
| go-json-experiment by reflection, with no checksums, ranges or rules between fields | 2.5 µs |
| A walk over the same library's tokens, with every rule | 2.5 µs |
| The same without the cache of checksums | 5.4 to 6.4 µs |

The guess was that reflection would be several times slower. It is not, so speed is no reason for the walk. It stays because
reflection stops at the first fault: it cannot blame one order of a batch and still report its key, short of parsing the batch
twice.

EIP-55 was more than half of the cost. Orders name the same few contracts, so a table of 256 spellings that have passed removes it.

## Rendering

Reflection over `client.Order` takes 2.7 µs and 12 allocations, before the cost of filling that struct. Appending by hand takes
0.45 µs. Orders, batch results and events are appended; rarer replies use reflection. The price is a second spelling of the
fields, which the tests hold to the client's types and to the OpenAPI file. Replies write addresses in lower case, which needs no hash.

## The server

Server CPU per request, for an echo of 900 bytes that holds each request for 1 ms, in a process of its own with two threads.
Three runs of 2 s each, open loop, over loopback:

| Requests a second | net/http | fasthttp 1.80 |
|---|---|---|
| 1,250 (one of 24 executors at 30,000) | 179 to 212 µs | 143 to 149 µs |
| 30,000 | 45 to 48 µs | 34 to 36 µs |

The server costs far more than the codec, and the library is the smaller part of it: the same request costs four times as much
on a mostly idle process, which points at waking threads. fasthttp would save about 11 µs a request when busy and 35 to 65 µs
when not. It was tried only in this echo. net/http stays, because waits and streams rely on its noticing that a client has left, and
the metrics handler and the web page are written for it. Batches save far more: 8 µs an order, client and stand-in store included.

## Input as people write it

Order files were rewritten in 37 ways and sent through `kestrel submit` and curl. None was misread. Two refusals were needless
and are now accepted: `9001.0` for a count, and a zone written `+0000`. An amount of `1.0` is still refused, since its writer may
mean one coin.

curl drops the braces of `{tag}key` unless given `-g`, so a cancellation can bar the wrong key and answer 200. The server cannot
tell what was meant. It says so in the reply when curl names an unknown key without braces.
