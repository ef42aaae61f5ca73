package main

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
)

// eachSource visits the files of the folders that have one of the extensions, except tests.
func eachSource(t *testing.T, folders, extensions []string, visit func(name, text string)) {
	root := os.DirFS("../..")
	for _, folder := range folders {
		err := fs.WalkDir(root, folder, func(name string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Name() == "node_modules" {
				return fs.SkipDir
			}
			if err != nil || !slices.Contains(extensions, path.Ext(name)) || strings.HasSuffix(name, "_test.go") {
				return err
			}
			text, err := fs.ReadFile(root, name)
			visit(name, string(text))
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}

func TestAdviceNamesRealCommands(t *testing.T) {
	root := kong.Must(&commands{}, environment).Model.Node
	mention := regexp.MustCompile("`shardline((?: [a-z]+)+)")
	mentions := 0
	eachSource(t, []string{"cmd", "client", "internal", "docs"}, []string{".go", ".ts", ".md"}, func(name, text string) {
		for _, found := range mention.FindAllStringSubmatch(text, -1) {
			mentions++
			command := root
			for _, word := range strings.Fields(found[1]) {
				if i := slices.IndexFunc(command.Children, func(c *kong.Node) bool { return c.Name == word }); i >= 0 {
					command = command.Children[i]
				} else if len(command.Children) > 0 && word != "help" {
					t.Errorf("%s mentions %s`, which is no command", name, found[0])
				}
			}
		}
	})
	if mentions == 0 {
		t.Error("no command is mentioned anywhere")
	}
}

// Only tools that start the nodes themselves know them by number, which is then that of the name and not the ID.
func TestMessagesCallNodesByName(t *testing.T) {
	numbered := regexp.MustCompile(`\bnode %d|"node ", `)
	exempt := regexp.MustCompile(`^internal/(sim|node/local|tools/bench)/`)
	eachSource(t, []string{"cmd", "internal"}, []string{".go"}, func(name, text string) {
		if numbered.MatchString(text) && !exempt.MatchString(name) {
			t.Errorf(`%s prints a node's ID as if it were its name; use Topology.Name, or say "the node with ID"`, name)
		}
	})
}
