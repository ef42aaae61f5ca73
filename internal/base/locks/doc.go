// Package locks has the mutexes of protocol code. They are those of package sync, unless the program is built with
// the tag checked. It then panics at the first step that could ever deadlock, whether or not it does this time:
//   - taking a lock of a class that the goroutine holds already, even to read, since a writer may come between;
//   - taking locks of two classes in both orders, directly or by way of others;
//   - waiting, by sched.Runtime, while holding a lock;
//   - reading an offloaded slice, on any node, while holding one of some sched.Slots.
//
// A lock's class is its type argument, which names what it guards.
package locks
