package value

import "fmt"

// Code is an SQLSTATE.
type Code string

// The codes, named as in PostgreSQL's manual.
const (
	ProtocolViolation         Code = "08P01"
	FeatureNotSupported       Code = "0A000"
	CardinalityViolation      Code = "21000"
	NumericValueOutOfRange    Code = "22003"
	NullValueNotAllowed       Code = "22004"
	InvalidDatetimeFormat     Code = "22007"
	DatetimeFieldOverflow     Code = "22008"
	DivisionByZero            Code = "22012"
	CharacterNotInRepertoire  Code = "22021"
	InvalidParameterValue     Code = "22023"
	InvalidTextRepresentation Code = "22P02"
	InvalidBinaryFormat       Code = "22P03"
	ActiveTransaction         Code = "25001"
	NoActiveTransaction       Code = "25P01"
	InFailedTransaction       Code = "25P02"
	InvalidStatementName      Code = "26000"
	InvalidAuthorization      Code = "28000"
	InvalidPassword           Code = "28P01"
	InvalidCursorName         Code = "34000"
	InvalidSavepoint          Code = "3B001"
	InvalidCatalogName        Code = "3D000"
	InvalidSchemaName         Code = "3F000"
	InsufficientPrivilege     Code = "42501"
	SyntaxError               Code = "42601"
	AmbiguousColumn           Code = "42702"
	UndefinedColumn           Code = "42703"
	UndefinedObject           Code = "42704"
	AmbiguousFunction         Code = "42725"
	GroupingError             Code = "42803"
	DatatypeMismatch          Code = "42804"
	UndefinedFunction         Code = "42883"
	UndefinedTable            Code = "42P01"
	UndefinedParameter        Code = "42P02"
	DuplicateCursor           Code = "42P03"
	DuplicateStatement        Code = "42P05"
	InsufficientResources     Code = "53000"
	OutOfMemory               Code = "53200"
	TooManyConnections        Code = "53300"
	ProgramLimitExceeded      Code = "54000"
	StatementTooComplex       Code = "54001"
	QueryCanceled             Code = "57014"
	SystemError               Code = "58000"
	SnapshotTooOld            Code = "72000"
	InternalError             Code = "XX000"
)

// Error is an error as a client is told it.
type Error struct {
	Code     Code
	Message  string
	Hint     string
	Position int // the character of the statement, counted from 1; or 0
}

func (e *Error) Error() string { return fmt.Sprintf("%s (SQLSTATE %s)", e.Message, e.Code) }

// Errorf makes an *Error.
func Errorf(code Code, format string, args ...any) error {
	return &Error{Code: code, Message: fmt.Sprintf(format, args...)}
}

// Unsupported refuses something that PostgreSQL might answer. The words "is not supported" are added.
func Unsupported(format string, args ...any) error {
	return Errorf(FeatureNotSupported, format+" is not supported", args...)
}

func invalidText(t Type, s string) error {
	return Errorf(InvalidTextRepresentation, "invalid input syntax for type %s: %q", t, s)
}

func outOfRange(t Type, s string) error {
	return Errorf(NumericValueOutOfRange, "value %q is out of range for type %s", s, t)
}
