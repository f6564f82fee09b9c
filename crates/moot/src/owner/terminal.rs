//! This process's own standard streams.

use std::fs::File;
use std::io::{self, IsTerminal, Read, Write};
use std::os::fd::AsFd;

use super::wire::{Ending, Input, Streams};

/// What a shell reports for a program killed by SIGPIPE.
const BROKEN_PIPE: u8 = 141;

pub fn streams() -> Streams {
    let file = io::stdout().as_fd().try_clone_to_owned().map(File::from);
    Streams {
        is_input_a_terminal: io::stdin().is_terminal(),
        is_output_a_terminal: io::stdout().is_terminal(),
        is_output_a_file: file.and_then(|file| file.metadata()).is_ok_and(|it| it.is_file()),
    }
}

pub fn write(bytes: &[u8]) -> io::Result<()> {
    let mut output = io::stdout().lock();
    output.write_all(bytes).and_then(|()| output.flush())
}

/// Nobody is listening once the pipe has closed, so that ends the command, with this code.
pub fn print(text: &str) -> Result<(), u8> {
    write(text.as_bytes()).map_err(|error| {
        if error.kind() != io::ErrorKind::BrokenPipe {
            note(&format!(
                "error: cannot print the result, though what was done stays done: {error}\n"
            ));
        }
        BROKEN_PIPE
    })
}

pub fn note(text: &str) {
    _ = io::stderr().write_all(text.as_bytes());
}

pub fn read(input: &Input) -> io::Result<String> {
    match input {
        Input::All(limit) => io::read_to_string(io::stdin().take(*limit)),
        Input::Line => {
            let mut line = String::new();
            io::stdin().read_line(&mut line).map(|_| line)
        }
        Input::Secret(prompt) => rpassword::prompt_password(format!("{prompt}: ")),
    }
}

/// Gives the exit code.
pub fn end(Ending { code, output, errors }: &Ending) -> u8 {
    note(errors);
    print(output).err().unwrap_or(*code)
}
