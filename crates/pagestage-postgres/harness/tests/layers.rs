//! Checks the imports between the extension's files. It needs no server.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use petgraph::algo::tarjan_scc;
use petgraph::graphmap::DiGraphMap;
use proc_macro2::{TokenStream, TokenTree};
use syn::UseTree;

/// A file may import from its own layer and from those before it. `lib.rs` is last.
const LAYERS: [&str; 9] = [
    "ffi", "error", "shared", "wal", "storage", "recovery", "standby", "hooks", "",
];

const MAX_CYCLE_FILE_COUNT: usize = 3;

/// The segments of a path. Those of a module exclude `crate`.
type Segments = Vec<String>;

/// The source text of each module that is a file.
type Sources = BTreeMap<Segments, String>;

fn read_sources(directory: &Path, module: &[String], sources: &mut Sources) {
    for entry in directory.read_dir().unwrap() {
        let path = entry.unwrap().path();
        let mut child = module.to_vec();
        match path.file_stem().unwrap().to_str().unwrap() {
            "lib" | "mod" => {}
            name => child.push(name.to_owned()),
        }
        if path.is_dir() {
            read_sources(&path, &child, sources);
        } else if path.extension().is_some_and(|extension| extension == "rs") {
            sources.insert(child, std::fs::read_to_string(path).unwrap());
        }
    }
}

/// The paths in a file, and the path behind each name that a `use` declaration binds.
#[derive(Default)]
struct References {
    paths: Vec<Segments>,
    aliases: BTreeMap<String, Segments>,
}

impl References {
    /// Works on tokens, so that it also finds the paths in the arguments of macros.
    fn add_tokens(&mut self, tokens: TokenStream) {
        let is_symbol = |token: &TokenTree, symbol| token.to_string() == symbol;
        let (mut tokens, mut path, mut colon_count) = (tokens.into_iter(), Vec::new(), 0);
        while let Some(token) = tokens.next() {
            match &token {
                TokenTree::Ident(name) if name == "use" => {
                    let tree = tokens.by_ref().take_while(|token| !is_symbol(token, ";"));
                    self.add_use_tree(Vec::new(), &syn::parse2(tree.collect()).unwrap());
                }
                TokenTree::Ident(name) if colon_count == 2 => {
                    // The prefix only leads to the longer path.
                    if path.len() > 1 {
                        self.paths.pop();
                    }
                    path.push(name.to_string());
                    self.paths.push(path.clone());
                }
                TokenTree::Ident(name) => path = vec![name.to_string()],
                TokenTree::Group(group) => {
                    path.clear();
                    self.add_tokens(group.stream());
                }
                TokenTree::Punct(symbol) if symbol.as_char() == ':' => {}
                _ => path.clear(),
            }
            colon_count = (colon_count + 1) * u32::from(is_symbol(&token, ":"));
        }
    }

    fn add_use_tree(&mut self, mut path: Segments, tree: &UseTree) {
        let (name, alias) = match tree {
            UseTree::Path(prefix) => {
                path.push(prefix.ident.to_string());
                return self.add_use_tree(path, &prefix.tree);
            }
            UseTree::Group(group) => {
                return (group.items.iter()).for_each(|tree| self.add_use_tree(path.clone(), tree));
            }
            UseTree::Glob(_) => return self.paths.push(path),
            UseTree::Name(leaf) => (&leaf.ident, None),
            UseTree::Rename(leaf) => (&leaf.ident, Some(leaf.rename.to_string())),
        };
        if name != "self" {
            path.push(name.to_string());
        }
        let alias = alias.or(path.last().cloned()).unwrap();
        self.aliases.insert(alias, path.clone());
        self.paths.push(path);
    }
}

/// Returns the modules to which `module` refers.
fn list_imports<'a>(sources: &'a Sources, module: &Segments) -> BTreeSet<&'a Segments> {
    let mut references = References::default();
    references.add_tokens(sources[module].parse().unwrap());
    let resolve_path = |path: &Segments| {
        let prefix = references
            .aliases
            .get(&path[0])
            .map_or(&path[..1], |prefix| prefix);
        let mut target = module.clone();
        for segment in prefix.iter().chain(&path[1..]) {
            match segment.as_str() {
                "crate" => target.clear(),
                "super" => drop(target.pop()),
                "self" => {}
                _ => target.push(segment.clone()),
            }
        }
        // A path to another crate resolves to `module` itself.
        let (file, _) = (0..=target.len())
            .rev()
            .find_map(|length| sources.get_key_value(&target[..length]))?;
        Some(file).filter(|file| *file != module)
    };
    references.paths.iter().filter_map(resolve_path).collect()
}

fn list_violations(sources: &Sources) -> Vec<String> {
    let get_layer = |module: &Segments| {
        let name = module.first().map_or("", String::as_str);
        LAYERS.iter().position(|layer| *layer == name)
    };
    let (mut violations, mut graph) = (Vec::new(), DiGraphMap::<_, ()>::new());
    for module in sources.keys() {
        let name = module.join("::");
        if get_layer(module).is_none() {
            violations.push(format!("{name} is in no layer"));
        }
        for import in list_imports(sources, module) {
            graph.add_edge(module, import, ());
            if get_layer(import) > get_layer(module) {
                violations.push(format!("{name} imports {}", import.join("::")));
            }
        }
    }
    for cycle in tarjan_scc(&graph) {
        if cycle.len() > MAX_CYCLE_FILE_COUNT {
            let names = BTreeSet::from_iter(cycle.iter().map(|module| module.join("::")));
            violations.push(format!("import cycle: {}", Vec::from_iter(names).join(" ")));
        }
    }
    violations
}

fn check_example(files: &[(&str, &str)]) -> Vec<String> {
    let parse_file =
        |&(name, text): &(&str, &str)| (name.split("::").map(String::from).collect(), text.into());
    list_violations(&files.iter().map(parse_file).collect())
}

#[test]
fn extension_has_no_upward_import_and_no_large_cycle() {
    let mut sources = Sources::new();
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../src");
    read_sources(&directory, &[], &mut sources);
    let layers = BTreeSet::from_iter(sources.keys().flat_map(|module| module.first()));
    assert!(layers.len() >= LAYERS.len() - 1, "found only {layers:?}");
    let violations = list_violations(&sources);
    assert!(violations.is_empty(), "{}", violations.join("\n"));
}

#[test]
fn upward_import_is_found_in_each_syntax() {
    for text in [
        "use crate::hooks::smgr;",
        "pub use crate::{ffi, hooks::smgr::{self as callbacks}};",
        "use super::super::hooks::smgr::*;",
        "fn run() { use crate::hooks::smgr::read; }",
        "fn run() { log!(\"{}\", crate::hooks::smgr::read()); }",
        "use crate::{self as root}; fn run(value: root::hooks::smgr::Value) {}",
    ] {
        let violations = check_example(&[("wal::scan", text), ("hooks::smgr", "")]);
        assert_eq!(violations, ["wal::scan imports hooks::smgr"], "{text}");
    }
    let files = [
        ("wal::scan", "/// See [`crate::hooks::smgr`].\nfn run() {}"),
        ("hooks::smgr", "use crate::wal::scan;"),
        ("other", ""),
    ];
    assert_eq!(check_example(&files), ["other is in no layer"]);
}

#[test]
fn cycle_of_four_files_is_found() {
    let mut files = vec![
        ("wal::a", "use super::b;"),
        ("wal::b", "use crate::wal; fn run() { wal::c::run() }"),
        ("wal::c", "use super::{a, d};"),
        ("wal::d", ""),
    ];
    assert!(check_example(&files).is_empty());
    files[3].1 = "use super::c;";
    let expected = "import cycle: wal::a wal::b wal::c wal::d";
    assert_eq!(check_example(&files), [expected]);
}
