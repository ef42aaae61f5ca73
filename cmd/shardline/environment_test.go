package main

import (
	"reflect"
	"testing"

	"github.com/alecthomas/kong"
)

// A machine's environment describes its node, and every other command must run in it too.
func TestTheNodesVariablesMeanTheSameToAllCommands(t *testing.T) {
	types := map[string]map[string]reflect.Type{} // by command and variable
	var visit func(command *kong.Node)
	visit = func(command *kong.Node) {
		types[command.Path()] = map[string]reflect.Type{}
		for _, flag := range command.Flags {
			for _, name := range flag.Envs {
				kind := flag.Target.Type()
				if kind.Kind() == reflect.Slice {
					kind = kind.Elem()
				}
				types[command.Path()][name] = kind
			}
		}
		for _, child := range command.Children {
			visit(child)
		}
	}
	visit(kong.Must(&commands{}, environment).Model.Node)
	if types["node"]["SHARDLINE_SEED"] == nil {
		t.Fatal("the node's variables were not found")
	}
	for command, variables := range types {
		for name, kind := range variables {
			if want := types["node"][name]; want != nil && kind != want && name != "-" {
				t.Errorf("%s is a %s to node, and a %s to %s", name, want, kind, command)
			}
		}
	}
}
