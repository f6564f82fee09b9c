//! Where words begin and end, in scripts that put no spaces between them.

/// Whether a word can end at this character with no space after it: Chinese, Japanese, Thai, Lao, Myanmar and Khmer,
/// and Korean, which joins particles to its words.
pub(crate) fn is_unspaced(c: char) -> bool {
    matches!(c,
        '\u{0e00}'..='\u{0eff}' // Thai and Lao
        | '\u{1000}'..='\u{109f}' // Myanmar
        | '\u{1780}'..='\u{17ff}' // Khmer
        | '\u{3005}'..='\u{31ff}' // Kana, Bopomofo and marks of repetition
        | '\u{3400}'..='\u{9fff}' // Han
        | '\u{ac00}'..='\u{d7af}' // Hangul
        | '\u{f900}'..='\u{faff}' // Compatibility Han
        | '\u{ff66}'..='\u{ff9f}' // Half-width Katakana
        | '\u{20000}'..='\u{3ffff}' // Rare Han
    )
}

/// Makes each such character a word of its own. A search for several of them is then a search for a phrase, and
/// finds them anywhere in a sentence without a dictionary.
pub fn spaced(text: &str) -> String {
    let mut spaced = String::with_capacity(text.len());
    for c in text.chars() {
        if is_unspaced(c) { spaced.extend([' ', c, ' ']) } else { spaced.push(c) }
    }
    spaced
}
