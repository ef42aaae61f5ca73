// Package model checks the rules for reigns on every state of a small abstract group. It shares no code with the
// product, and has only tests. docs/internals/replication.md describes the rules.
package model
