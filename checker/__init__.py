"""Records what clients of a real swarm see under faults, and checks it against docs/internals/promises.md."""
