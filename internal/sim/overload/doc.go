// Package overload tests whole nodes, through their HTTP handlers, on simulated cores and disks that are too few.
package overload
