"""Programs that put the same SQL to Apiary and to other engines."""
