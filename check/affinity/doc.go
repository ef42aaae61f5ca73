// Package affinity keeps processes to some cores, on Linux.
package affinity
