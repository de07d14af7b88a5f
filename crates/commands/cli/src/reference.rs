//! Generates the pages of `docs/reference`, and tests that the committed ones are current.

use std::path::Path;

use clap::{Arg, Command, CommandFactory};
use itertools::Itertools;
use serde_json::Value;
use silverbrook_api::ErrorCode;
use strum::{EnumMessage, IntoEnumIterator};

use crate::CommandLine;

const UPDATE_COMMAND: &str =
    "UPDATE_REFERENCE=1 cargo test --workspace --bin silverbrook reference";
/// A flag or parameter with the same description in this many sections is described only once.
const MIN_SHARED_COUNT: usize = 3;
/// The commands that only test a ledger. Their crates' READMEs describe them.
const TEST_COMMANDS: [&str; 3] = ["bench", "replay", "fault-test"];

/// A command or a route.
struct Section {
    heading: String,
    description: String,
    /// The name and description of each flag or parameter.
    options: Vec<(String, String)>,
}

fn join_lines(text: &str) -> String {
    text.split_whitespace().join(" ")
}

fn format_option((name, description): &(String, String)) -> String {
    let separator = if description.is_empty() { "" } else { ": " };
    format!("- `{name}`{separator}{description}\n")
}

/// Describes the most frequent form of each repeated option once, under the heading "Common options".
fn format_sections(sections: &[Section]) -> String {
    let counts = sections.iter().flat_map(|section| &section.options).counts();
    let common_options = (counts.iter().filter(|(_, count)| **count >= MIN_SHARED_COUNT))
        .sorted_by_key(|(option, count)| (&option.0, std::cmp::Reverse(**count), &option.1))
        .map(|(option, _)| *option)
        .unique_by(|option| &option.0)
        .collect_vec();
    let mut page = format!(
        "## Common options\n\n{}",
        common_options.iter().copied().map(format_option).join("")
    );
    for Section { heading, description, options } in sections {
        let (common, own): (Vec<_>, Vec<_>) =
            options.iter().partition(|option| common_options.contains(option));
        page += &format!("\n## {heading}\n\n{description}\n");
        if !options.is_empty() {
            page += "\n";
        }
        page.extend(own.into_iter().map(format_option));
        if !common.is_empty() {
            let names = common.iter().map(|(name, _)| format!("`{name}`")).join(", ");
            page += &format!("- [Common](#common-options): {names}\n");
        }
    }
    page
}

fn describe_argument(argument: &Arg) -> (String, String) {
    let mut notes = Vec::from_iter(argument.get_help().map(|help| join_lines(&help.to_string())));
    if argument.is_required_set() {
        notes.push("[required]".into());
    }
    if argument.get_action().takes_values() {
        let values = argument.get_possible_values();
        if !values.is_empty() {
            notes.push(format!("[{}]", values.iter().map(|value| value.get_name()).join(", ")));
        }
        let defaults = argument.get_default_values().iter();
        let defaults = defaults.map(|value| value.to_string_lossy()).join(" ");
        if !defaults.is_empty() {
            notes.push(format!("[default: {defaults}]"));
        }
    }
    if let Some(variable) = argument.get_env() {
        notes.push(format!("[env: {}]", variable.display()));
    }
    (argument.to_string(), notes.join(" "))
}

/// Returns a section for each command under `parent`, whose full name is `parent_name`.
fn list_commands(parent: &Command, parent_name: &str) -> Vec<Section> {
    let mut sections = Vec::new();
    for command in parent.get_subcommands() {
        let name = command.get_name();
        let heading = format!("{parent_name} {name}");
        if command.is_hide_set() || name == "help" || TEST_COMMANDS.contains(&name) {
            continue;
        }
        if command.has_subcommands() {
            sections.extend(list_commands(command, &heading));
            continue;
        }
        let options = (command.get_arguments())
            .filter(|flag| !flag.is_hide_set() && !flag.is_global_set() && flag.get_id() != "help")
            .map(describe_argument)
            .collect();
        let description = format!("{}.", command.get_about().expect("each command has a summary"));
        sections.push(Section { heading, description, options });
    }
    sections
}

fn get_text(object: &Value, key: &str) -> String {
    join_lines(object[key].as_str().unwrap_or_default())
}

/// Returns a section for each operation of the OpenAPI `document`.
fn list_routes(document: impl serde::Serialize) -> Vec<Section> {
    let document = serde_json::to_value(document).unwrap();
    let mut sections = Vec::new();
    for (path, operations) in document["paths"].as_object().unwrap() {
        for (method, operation) in operations.as_object().unwrap() {
            let is_public = operation["security"].as_array().is_some_and(Vec::is_empty);
            let sentences = [
                format!("{}.", get_text(operation, "summary").trim_end_matches('.')),
                get_text(operation, "description"),
                if is_public { "It needs no token." } else { "" }.into(),
            ];
            let parameters = operation["parameters"].as_array().into_iter().flatten();
            let mut options = (parameters.filter(|parameter| parameter["in"] != "path"))
                .map(|parameter| (get_text(parameter, "name"), get_text(parameter, "description")))
                .collect_vec();
            let messages =
                [("body", &operation["requestBody"]), ("200", &operation["responses"]["200"])];
            for (name, message) in messages {
                let description = describe_message(&document, message);
                options.extend((!description.is_empty()).then(|| (name.into(), description)));
            }
            sections.push(Section {
                heading: format!("{} {path}", method.to_uppercase()),
                description: sentences.iter().filter(|text| !text.is_empty()).join(" "),
                options,
            });
        }
    }
    sections
}

/// Returns the description of a request's or response's body, and its fields if it is JSON.
fn describe_message(document: &Value, message: &Value) -> String {
    let pointer = message["content"]["application/json"]["schema"]["$ref"].as_str();
    let schema = pointer.and_then(|pointer| document.pointer(pointer.trim_start_matches('#')));
    let fields = schema.and_then(|schema| schema["properties"].as_object());
    let fields = fields.map(|fields| format!("`{{{}}}`", fields.keys().join(", ")));
    join_lines(&format!("{} {}", get_text(message, "description"), fields.unwrap_or_default()))
}

fn format_error_codes() -> String {
    let rows = (ErrorCode::iter().filter(|code| *code != ErrorCode::Unrecognized))
        .sorted_by_key(|code| code.get_http_status())
        .map(|code| {
            let name = serde_json::to_value(code).unwrap();
            let meaning =
                code.get_documentation().unwrap_or_else(|| panic!("{name} lacks rustdoc"));
            let (status, name) = (code.get_http_status(), name.as_str().unwrap());
            format!("| {status} | `{name}` | {} |\n", join_lines(meaning))
        });
    format!("| Status | `code` | Meaning |\n| --- | --- | --- |\n{}", rows.format(""))
}

/// Compares `generated` with the part of `file_name` below its marker, which follows the introduction.
fn check_page(file_name: &str, generated: &str) {
    let marker = format!("<!-- The rest is generated by: {UPDATE_COMMAND} -->\n\n");
    let path =
        Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../docs/reference").join(file_name);
    let page = std::fs::read_to_string(&path).unwrap();
    let (introduction, committed) = page.split_once(&marker).expect("the page has its marker");
    if std::env::var_os("UPDATE_REFERENCE").is_some() {
        std::fs::write(&path, [introduction, &marker, generated].concat()).unwrap();
    } else {
        assert!(committed == generated, "{file_name} is outdated; run `{UPDATE_COMMAND}`");
    }
}

#[test]
#[cfg_attr(feature = "adversary", ignore = "the reference describes the default build")]
fn page_of_commands_is_current() {
    let mut command_line = CommandLine::command();
    command_line.build();
    check_page("commands.md", &format_sections(&list_commands(&command_line, "silverbrook")));
}

#[test]
fn page_of_gateway_routes_is_current() {
    let routes = list_routes(silverbrook_gateway::build_openapi_document());
    check_page("gateway-api.md", &format_sections(&routes));
}

#[test]
fn page_of_validator_routes_is_current() {
    let routes = list_routes(silverbrook_node::build_openapi_document());
    check_page("validator-api.md", &format_sections(&routes));
}

#[test]
fn page_of_errors_is_current() {
    check_page("errors.md", &format_error_codes());
}
