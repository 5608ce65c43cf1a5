# Bug 217: the TypeScript client dropped a class's getters, so a stop sold at once

**Found by** an independent tester, a model.

**How it showed.** An order was an instance of a class with `get trigger()`. That passes the type check. It was saved with no trigger, and a stop at 2400 sold at 2500.

**Cause.** The encoder used `Object.entries`, which sees only an object's own enumerable fields. `JSON.stringify` then dropped any field that was a function.
The same mistake was in three spreads: a change of settings lost its getters, and `get` and `list` lost a `signal`.

**Fix.** One function, `fieldsOf`, reads an object as its type does: along its prototypes, and by each name that the API takes, since a proxy need not list its fields.
A function or a symbol under one of those names is refused before anything is sent. Other methods are left out.

| Option | Verdict |
|---|---|
| Refuse all but plain objects | Breaks classes that worked. |
| Read only the API's names | `get triger()` would still sell at once, where the same mistake in a literal is refused. |
| Send every getter | Chosen. The server refuses one that it does not know, as it does any other field. |

**Tests.** Three in `retries.test.ts`, from "a field is sent however its object holds it". All failed first. The tester's case now rests, with no fill.

**Why no judge saw it.** Judges compare the chain with the order that was saved, and every test passed literals. The Go client's orders are structs, so it has no such gap.

**Cost.** A class with a public getter that is no field of an order is now refused, by that name.
