package value

import (
	"slices"
	"strings"
)

// Memory is a budget of bytes.
type Memory interface {
	// Take fails with OutOfMemory if there is too little left.
	Take(bytes int) error
	Give(bytes int)
}

// Account is what one holder has taken of a Memory, so that all can be given back at once. It is for one goroutine at a time.
type Account struct {
	Of    Memory
	bytes int
}

// Take adds to the account.
func (a *Account) Take(bytes int) error {
	err := a.Of.Take(bytes)
	if err == nil {
		a.bytes += bytes
	}
	return err
}

// Give undoes Take.
func (a *Account) Give(bytes int) {
	a.Of.Give(bytes)
	a.bytes -= bytes
}

// Hold takes or gives, so that the account has just so many bytes.
func (a *Account) Hold(bytes int) error {
	if bytes > a.bytes {
		return a.Take(bytes - a.bytes)
	}
	a.Give(a.bytes - bytes)
	return nil
}

// Close gives everything back. The account can be used again.
func (a *Account) Close() { a.Give(a.bytes) }

// Detached returns a copy of v whose texts are part of no longer one. So Bytes is all the memory that it keeps in use.
func (v Value) Detached() Value {
	switch v.ref.(type) {
	case textData:
		return NewText(strings.Clone(v.Text()))
	case arrayData:
		elements := slices.Clone(v.Array())
		for i, e := range elements {
			elements[i] = e.Detached()
		}
		return NewArray(elements)
	}
	return v
}
