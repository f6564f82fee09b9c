//! Carrying a command line to another process, so that it means the same there.

use std::collections::BTreeMap;
use std::env;

use clap::{Arg, Command, CommandFactory, FromArgMatches};
use jiff::fmt::temporal::DateTimePrinter;
use jiff::tz::TimeZone;

use super::terminal;
use super::wire::{Credentials, Memory, Request};
use crate::Moot;

fn variable(argument: &Arg) -> Option<String> {
    Some(argument.get_env()?.to_str()?.to_owned())
}

fn variables(command: &Command) -> Vec<String> {
    let own = command.get_arguments().filter_map(variable);
    own.chain(command.get_subcommands().flat_map(variables)).collect()
}

/// This process's own.
pub fn request(credentials: Credentials) -> Request {
    let names = variables(&Moot::command()).into_iter();
    let values = names.filter_map(|name| env::var_os(&name).map(|value| (name, value)));
    Request {
        arguments: env::args_os().collect(),
        variables: BTreeMap::from_iter(values),
        directory: env::current_dir().ok().filter(|directory| directory.to_str().is_some()),
        time_zone: DateTimePrinter::new().time_zone_to_string(&TimeZone::system()).ok(),
        streams: terminal::streams(),
        credentials,
        memory: Memory::new(),
    }
}

/// Has the options go by the request's variables, and not by this process's.
fn with_variables(command: Command, request: &Request) -> Command {
    let replace = |argument: Arg| match variable(&argument) {
        Some(name) => argument.env(None).default_values(request.variables.get(&name).cloned()),
        None => argument,
    };
    command.mut_args(replace).mut_subcommands(|command| with_variables(command, request))
}

pub fn parse(request: &Request) -> Result<Moot, clap::Error> {
    let command = with_variables(Moot::command(), request);
    Moot::from_arg_matches(&command.try_get_matches_from(&request.arguments)?)
}
