// What the browser keeps from one visit to the next, until its user signs out.

export const load = (name, otherwise) => JSON.parse(localStorage.getItem(name)) ?? otherwise;

/** Says whether there was room. A full store must not keep a question from being asked. */
export function save(name, value) {
  try {
    localStorage.setItem(name, JSON.stringify(value));
    return true;
  } catch {
    return false;
  }
}

export function forgetAll() {
  for (const store of [localStorage, sessionStorage]) {
    for (const name of Object.keys(store)) if (name.startsWith("apiary-")) store.removeItem(name);
  }
}
