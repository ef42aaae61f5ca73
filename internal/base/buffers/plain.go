//go:build !checked

package buffers

func poison[T any](T) {}
