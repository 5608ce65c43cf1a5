// Converts between the API's JSON and the client's types. Every field is passed on, known or not, so that the
// server refuses a misspelt `preconditions` and the order does not run unguarded.
import { bigints, dates, inputs } from "./fields.gen.ts";
import { camelCase, revisions, snakeCase } from "./names.ts";

function toWire(value: unknown): unknown {
  // JSON.stringify would turn NaN and an invalid Date into null, and so drop a limit or an expiry.
  if (value instanceof Date) return value.toISOString();
  if (typeof value === "number" && !Number.isSafeInteger(value))
    throw new RangeError(`${value} is not an exact integer`);
  if (typeof value === "bigint") return Number.isSafeInteger(Number(value)) ? Number(value) : value.toString();
  if (Array.isArray(value)) return value.map(toWire);
  if (typeof value !== "object" || value === null) return value;
  return Object.fromEntries(fieldsOf(value).map(([name, field]) => [snakeCase(name), toWire(field)]));
}

/** Returns all that an object holds, as its type sees it: getters and inherited fields too, but no methods. */
export function fieldsOf(object: object): [string, unknown][] {
  const names: string[] = [];
  for (let holder = object; holder && holder !== Object.prototype; holder = Object.getPrototypeOf(holder))
    names.push(...Object.getOwnPropertyNames(holder).filter((name) => name !== "__proto__"));
  // A proxy need not list what it holds.
  return [...new Set([...names, ...inputs])].flatMap((name): [string, unknown][] => {
    const field: unknown = Reflect.get(object, name);
    if (typeof field !== "function" && typeof field !== "symbol") return field === undefined ? [] : [[name, field]];
    if (inputs.has(camelCase(name))) throw new TypeError(`${name} is a ${typeof field}, and not a value`);
    return [];
  });
}

function fromWire(value: unknown, name = ""): unknown {
  if (Array.isArray(value)) return value.map((item) => fromWire(item));
  if (value === null) return undefined;
  if (typeof value === "object") {
    const fields: Record<string, unknown> = {};
    for (const spelt of Object.keys(value)) {
      const field = camelCase(spelt);
      fields[field] = fromWire((value as Record<string, unknown>)[spelt], field);
    }
    return fields;
  }
  if (revisions.has(name) && typeof value === "string")
    return Number.isSafeInteger(Number(value)) ? Number(value) : BigInt(value);
  if (bigints.has(name)) return BigInt(value as string);
  return dates.has(name) ? new Date(value as string) : value;
}

export const encode = (value: unknown): string => JSON.stringify(toWire(value));

/** JSON.parse would round these, so they are quoted first. Within a string, their names' quotes would be escaped. */
const longRevisions = new RegExp(`([{,]"(?:${[...revisions].map(snakeCase).join("|")})":)(\\d{16,})`, "g");
export const decode = <T>(text: string): T => fromWire(JSON.parse(text.replace(longRevisions, '$1"$2"'))) as T;
