package bind

// Select is a query whose names are still to be resolved.
type Select struct{}
