//! What all views of the console share. `maud` escapes every value that it is given.

use maud::{DOCTYPE, Html, html};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_encode};

const ENCODED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'/').remove(b'.').remove(b'-').remove(b'_');

/// The start of every address.
pub struct Links(pub String);

impl Links {
    pub fn to(&self, view: &str, container: impl ToString, path: &[u8]) -> String {
        let name = [container.to_string().as_bytes(), b"/", path].concat();
        format!("{}{view}/{}", self.0, percent_encode(&name, ENCODED))
    }

    pub fn page(&self, site: &str, refreshes: bool, content: Html) -> Html {
        html! {
            (DOCTYPE)
            html lang="en" {
                head {
                    meta name="viewport" content="width=device-width, initial-scale=1";
                    @if refreshes { meta http-equiv="refresh" content="3"; }
                    title { "Plait at " (site) }
                    link rel="stylesheet" href={ (self.0) "style.css" };
                }
                body {
                    nav {
                        strong { "Plait at " (site) }
                        a href=(self.0) { "Overview" }
                        a href={ (self.0) "files" } { "Files" }
                    }
                    main { (content) }
                }
            }
        }
    }
}

/// Each row has its cells.
pub fn table(heading: &[&str], rows: impl IntoIterator<Item = Html>) -> Html {
    html! {
        table {
            thead { tr { @for name in heading { th { (name) } } } }
            tbody { @for row in rows { tr { (row) } } }
        }
    }
}
