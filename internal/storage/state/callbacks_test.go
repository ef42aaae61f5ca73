package state

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// A function or an interface that a caller hands in could end up running under the lock.
func TestCallersHandInNoCode(t *testing.T) {
	allowed := []string{
		"EachUnsealed", "Selection.Visit", "Selection.Pause", "Devices", "PlanDelete", "PlanForgotten", "Selection.Fetch", "Selection.HavePoints", "State.Fetch", // these let go of the lock first
		"State.Clock",                       // it is read before the lock is taken
		"FileCost.Runs", "Encode", "Brings", // the code is this package's
		"Spell", // of Lookups, which has no lock
	}
	paths, _ := filepath.Glob("*.go")
	var found []string
	note := func(name string, n ast.Node) {
		ast.Inspect(n, func(n ast.Node) bool {
			switch n := n.(type) {
			case *ast.FuncType, *ast.InterfaceType:
				found = append(found, name)
			case *ast.Ident:
				if n.Name == "Entry" || n.Name == "Pause" || n.Name == "Fetch" || n.Name == "Seq" || n.Name == "Seq2" {
					found = append(found, name)
				}
			}
			return true
		})
	}
	for _, path := range paths {
		if strings.HasSuffix(path, "_test.go") {
			continue
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, 0)
		if err != nil {
			t.Fatal(err)
		}
		ast.Inspect(file, func(n ast.Node) bool {
			if f, ok := n.(*ast.FuncDecl); ok && f.Name.IsExported() {
				note(f.Name.Name, f.Type.Params)
			}
			if spec, ok := n.(*ast.TypeSpec); ok && spec.Name.IsExported() {
				if fields, ok := spec.Type.(*ast.StructType); ok {
					for _, field := range fields.Fields.List {
						if len(field.Names) > 0 && field.Names[0].IsExported() {
							note(spec.Name.Name+"."+field.Names[0].Name, field.Type)
						}
					}
				}
			}
			return true
		})
	}
	slices.Sort(found)
	slices.Sort(allowed)
	if !slices.Equal(slices.Compact(found), allowed) {
		t.Errorf("callers can hand code to %v, want only %v. Return data, and let the caller choose", found, allowed)
	}
}
