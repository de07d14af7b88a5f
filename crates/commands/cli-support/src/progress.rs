//! Progress on standard error.

/// A bar of `length` transfers on standard error, shown only on a terminal.
pub fn create_progress_bar(length: usize) -> indicatif::ProgressBar {
    let template = "{wide_bar} {human_pos}/{human_len} transfers, {elapsed}";
    let style = indicatif::ProgressStyle::with_template(template).expect("the template is valid");
    indicatif::ProgressBar::new(length as u64).with_style(style)
}
