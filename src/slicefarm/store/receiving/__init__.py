"""How frames and slices get into a store: the routes that take them, and the gate at which they wait."""
