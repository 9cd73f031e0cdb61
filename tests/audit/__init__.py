"""An audit of the promises by clients and a checker that share no code with the product."""
