package bind

import "github.com/shardline/shardline/internal/sql/syntax"

// The commands are those of package syntax.
type (
	Command        = syntax.Command
	Select         = syntax.Select
	Explain        = syntax.Explain
	Set            = syntax.Set
	SetTransaction = syntax.SetTransaction
	Show           = syntax.Show
	Begin          = syntax.Begin
	Commit         = syntax.Commit
	Rollback       = syntax.Rollback
	Savepoint      = syntax.Savepoint
	Release        = syntax.Release
	Declare        = syntax.Declare
	Fetch          = syntax.Fetch
	Close          = syntax.Close
	Deallocate     = syntax.Deallocate
	Discard        = syntax.Discard
	Copy           = syntax.Copy
	Refused        = syntax.Refused
)

// Parse is syntax.Parse.
func Parse(text string) ([]Command, error) { return syntax.Parse(text) }
