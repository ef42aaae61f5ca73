// Package promises tests whole clusters of real nodes in the simulation, against a ledger of all that
// their clients were told. It has only tests.
package promises
