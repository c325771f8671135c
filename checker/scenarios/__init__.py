"""Scripts that each set up one corner on a swarm of their own, and return what was expected and what happened."""
