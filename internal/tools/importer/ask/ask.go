// Package ask has the errors with which import stops where only the user knows the answer.
package ask

import (
	"fmt"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Flag is one of `shardline import`. A switch has no value.
type Flag struct{ Name, Value string }

// Question is a doubt about a file, with a draft of its answer. The draft is only ever shown.
type Question struct {
	error
	Draft Flag
}

// For returns a doubt that a flag with some value would settle.
func For(flag, value string, doubt error) error { return &Question{doubt, Flag{flag, value}} }

// Unwrap returns the doubt.
func (q *Question) Unwrap() error { return q.error }

// Questions are all the doubts about a file.
type Questions struct {
	Doubts []error
	Drafts []Flag // of each doubt, but perhaps the last
}

func (q *Questions) Error() string {
	if len(q.Doubts) == 1 {
		return q.Doubts[0].Error()
	}
	text := fmt.Sprintf("there are %d doubts", len(q.Doubts))
	for i, doubt := range q.Doubts {
		text += fmt.Sprintf("\n%d. %v", i+1, doubt)
	}
	return text
}

// Args returns the drafts as the arguments of a command.
func (q *Questions) Args() (args []string) {
	for _, flag := range q.Drafts {
		switch {
		case flag.Value == "":
			args = append(args, flag.Name)
		case strings.HasPrefix(flag.Value, "-"):
			args = append(args, flag.Name+"="+flag.Value)
		default:
			args = append(args, flag.Name, flag.Value)
		}
	}
	return args
}

var bareWord = regexp.MustCompile(`^[\w@+:,./-][\w@%+=:,./-]*$`)

// ShellLine returns a line that a POSIX shell splits into the arguments, and that has nothing for a terminal to obey.
func ShellLine(args []string) string {
	words := make([]string, len(args))
	for i, arg := range args {
		words[i] = shellWord(arg)
	}
	return strings.Join(words, " ")
}

func shellWord(arg string) string {
	if bareWord.MatchString(arg) {
		return arg
	}
	if utf8.ValidString(arg) && !strings.ContainsFunc(arg, func(c rune) bool { return !unicode.IsGraphic(c) }) {
		return "'" + strings.ReplaceAll(arg, "'", `'\''`) + "'"
	}
	var escaped strings.Builder
	for _, b := range []byte(arg) {
		if b < ' ' || b > '~' || b == '\'' || b == '\\' {
			fmt.Fprintf(&escaped, `\%03o`, b)
		} else {
			escaped.WriteByte(b)
		}
	}
	return "$'" + escaped.String() + "'"
}
