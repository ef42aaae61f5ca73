package main

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/alecthomas/kong"

	"github.com/shardline/shardline/internal/tools/importer/ask"
)

// withCommand ends the doubts about a file with the command that imports it with a draft of each answer.
func (*importCommand) withCommand(cli *kong.Context, path string, err error) error {
	questions, asked := errors.AsType[*ask.Questions](err)
	if !asked {
		return err
	}
	flags, hadToken := flagsOf(cli)
	if strings.HasPrefix(path, "-") && path != "-" {
		path = "./" + path
	}
	drafts := questions.Args()
	advice := fmt.Sprintf("Only you can know whether %s is right. Check that, and run", ask.ShellLine(drafts))
	if len(questions.Drafts) < len(questions.Doubts) {
		advice = "Settle the last doubt first. " + advice
	}
	if hadToken {
		advice += ", with your --token"
	}
	command := slices.Concat([]string{os.Args[0], "import", path}, flags, drafts)
	return fmt.Errorf("%w\n%s:\n  %s", err, advice, ask.ShellLine(command))
}

// flagsOf returns a command's flags as they were typed, less the token, which must not reach a log.
func flagsOf(cli *kong.Context) (flags []string, hadToken bool) {
	for args := cli.Args; len(args) > 0 && args[0] != "--"; {
		name, _, joined := strings.Cut(args[0], "=")
		at := slices.IndexFunc(cli.Flags(), func(f *kong.Flag) bool { return name == "--"+f.Name || f.Short != 0 && name == "-"+string(f.Short) })
		length := 1
		if at >= 0 && !joined && !cli.Flags()[at].IsBool() {
			length = min(2, len(args))
		}
		if name == "--token" {
			hadToken = true
		} else if at >= 0 {
			flags = append(flags, args[:length]...)
		}
		args = args[length:]
	}
	return flags, hadToken
}
