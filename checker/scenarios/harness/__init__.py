"""What the scenarios run on."""
