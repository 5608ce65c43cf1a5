// The API spells its fields in snake_case, and the client in camelCase.

/** The API has far fewer names than this. */
const maxRemembered = 1000;

/** A page repeats a few names thousands of times, and respelling them would cost more than parsing it. */
function remembering(respell: (name: string) => string): (name: string) => string {
  const known = new Map<string, string>();
  return (name) => {
    let respelt = known.get(name);
    if (respelt === undefined) {
      respelt = respell(name);
      if (known.size < maxRemembered) known.set(name, respelt);
    }
    return respelt;
  };
}

export const snakeCase = remembering((name) => name.replace(/[A-Z]/g, (letter) => `_${letter.toLowerCase()}`));
export const camelCase = remembering((name) => name.replace(/_(.)/g, (_, letter: string) => letter.toUpperCase()));

/** The fields whose 64 bits a caller chooses. Each is a number, or a bigint where that would not be exact. */
export const revisions = new Set(["revision", "newestRevision", "firedRevision"]);
