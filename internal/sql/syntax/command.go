package syntax

// Command is one statement. It is a *Select, or a pointer to one of the types in this file.
type Command interface{ command() }

// Explain asks for the plan of a query.
type Explain struct{ Query *Select }

// Set is SET, or with no Values RESET and SET TO DEFAULT. RESET ALL has no Name.
// Names are in lower case. SET TIME ZONE has the name "timezone", and SET NAMES "client_encoding".
type Set struct {
	Name   string
	Values []string
	Local  bool
}

// SetTransaction is SET TRANSACTION, or SET SESSION CHARACTERISTICS AS TRANSACTION.
type SetTransaction struct {
	Isolation string // such as "read committed", or empty
}

// Show is SHOW. Its name is in lower case, and may be "all".
type Show struct{ Name string }

// Begin is BEGIN or START TRANSACTION.
type Begin struct {
	Isolation string // such as "read committed", or empty
}

// Commit is COMMIT or END.
type Commit struct{}

// Rollback is ROLLBACK, or with a name ROLLBACK TO SAVEPOINT.
type Rollback struct{ Savepoint string }

// Savepoint is SAVEPOINT.
type Savepoint struct{ Name string }

// Release is RELEASE SAVEPOINT.
type Release struct{ Name string }

// Declare opens a cursor that only moves forward.
type Declare struct {
	Name         string
	Query        *Select
	Binary, Hold bool
}

// Fetch is FETCH or MOVE, forward by at least one row. ALL is the largest count.
type Fetch struct {
	Name  string
	Count int64
	Move  bool
}

// Close closes a cursor, or with no name all of them.
type Close struct{ Name string }

// Deallocate drops a prepared statement, or with no name all of them.
type Deallocate struct{ Name string }

// Discard is DISCARD. What is "all", "plans", "sequences" or "temp".
type Discard struct{ What string }

// Copy is COPY TO STDOUT. Options has each option by its name in lower case, such as "format" or "header". One without a value is "true".
type Copy struct {
	Query   *Select
	Options map[string]string
}

// Refused is a statement that has the right syntax, and fails with Err once its turn comes.
type Refused struct{ Err error }

func (*Select) command()         {}
func (*Explain) command()        {}
func (*Set) command()            {}
func (*SetTransaction) command() {}
func (*Show) command()           {}
func (*Begin) command()          {}
func (*Commit) command()         {}
func (*Rollback) command()       {}
func (*Savepoint) command()      {}
func (*Release) command()        {}
func (*Declare) command()        {}
func (*Fetch) command()          {}
func (*Close) command()          {}
func (*Deallocate) command()     {}
func (*Discard) command()        {}
func (*Copy) command()           {}
func (*Refused) command()        {}
