// Tells one file or statement from another.

/** 64 hex digits, of which 32 are a hash. A page that is served without TLS has no `crypto.subtle`. */
export function fingerprint(bytes) {
  const word = (factor) => {
    let hash = factor;
    for (let at = 0; at < bytes.length; at++) {
      hash = Math.imul(hash ^ bytes[at], factor);
      hash ^= hash >>> 15;
    }
    return (hash >>> 0).toString(16).padStart(8, "0");
  };
  const words = [0x9e3779b1, 0x85ebca77, 0xc2b2ae3d, 0x27d4eb2f].map(word);
  return words.join("") + bytes.length.toString(16).padStart(32, "0");
}
