"""A long run with client churn, in which the relays' resource use must not grow."""
