use proptest::prelude::*;

use super::*;

#[track_caller]
fn check(entry: Result<Blocked, Refusal>, caught: &[&str], spared: &[&str]) {
    let list = Blocklist::new(vec![entry.unwrap()]);
    let wrong = |texts: &[&str], is_caught| {
        let wrong = texts.iter().filter(|text| list.find(text).is_some() != is_caught);
        Vec::from_iter(wrong.map(ToString::to_string))
    };
    assert_eq!((wrong(caught, true), wrong(spared, false)), (vec![], vec![]), "missed, caught");
}

#[test]
fn no_disguise_gets_a_word_past() {
    let caught = [
        "scam",
        "A SCAM!",
        "_Scam_",
        "the scam's end",
        "s\u{200b}c\u{ad}a\u{2060}m",
        "s\u{1}cam",
        "ѕсаm",
        "buy ЅСАМ now",
        "ｓｃａｍ",
        "𝓼𝓬𝓪𝓶",
        "ⓢⓒⓐⓜ",
        "ꜱᴄᴀᴍ",
        "s̶c̶a̶m̶",
        "sc⍺m",
        "sc`a`m",
        "sc[]()am",
        "\u{202e}macs",
        "s\u{202e}mac\nnow",
        "a s\u{202e}ac\u{202c}m",
        "🅢🅒🅐🅜",
        "🆂🅲🅰🅼",
        "s\u{489}c\u{489}a\u{489}m\u{489}",
        "sc\u{5b0}\u{e49}am",
        "sc\u{fff9}am",
        "这是scam吗",
        "🎁scam🎁",
    ];
    check(Blocked::word("Scam"), &caught, &["scampi", "descam", "s cam", "scarn", "scám"]);
    check(Blocked::word("troll"), &["tr0ll", "troII", "tro11", "TRΟLL", "🅣🅡🅞🅛🅻"], &["TROII"]);
    check(Blocked::word("nitro"), &["nıtro", "NІTRO", "nItro", "NİTRO"], &[]);
    check(Blocked::word("straße"), &["STRASSE", "Straße"], &[]);
}

#[test]
fn flags_that_spell_a_word_are_caught_and_one_flag_is_a_flag() {
    let caught = ["🇸🇨🇦🇲", "a 🇸\u{200b}🇨\u{200b}🇦\u{200b}🇲!", "s🇨🇦m", "**🇸🇨**am", "ѕсаm🇺🇸"];
    check(Blocked::word("scam"), &caught, &["🇸🇨 🇦🇲", "🇸🇨🇦🇲🇵🇮"]);
    check(Blocked::word("de"), &[], &["🇩🇪", "go 🇩🇪!", "**🇩🇪**"]);
    check(Blocked::word("🇩🇪"), &["go🇩🇪"], &["de"]);
    check(Blocked::domain("scam.example"), &["🇸🇨🇦🇲.example"], &[]);
}

#[test]
fn letters_that_are_drawn_as_small_capitals_hide_no_word() {
    check(Blocked::word("scam"), &["ѕсам", "it is a ѕсам", "ѕсам ѕсам"], &[]);
    check(Blocked::word("hate"), &["I нате you"], &["Вот, нате"]);
    check(Blocked::word("bot"), &[], &["вот", "вот pull request"]);
    check(Blocked::word("cop"), &[], &["много сор"]);
}

#[test]
fn a_small_l_is_an_i_where_a_capital_would_be() {
    check(Blocked::word("kill"), &["KlLL", "K**l**LL", "КlLL", "K\u{200b}lLL"], &[]);
    check(Blocked::word("idiot"), &["ldiot", "lDlOT", "lDl0T", "an ldiot"], &[]);
    check(Blocked::word("nazi"), &["NAZl"], &[]);
    check(Blocked::word("illegal"), &["lllegal"], &[]);
    check(Blocked::domain("kill.example"), &["KlLL.example"], &[]);
    for (word, innocent) in [("mail", "mall"), ("ai", "Al"), ("ill", "I'll"), ("iamb", "lamb")] {
        check(Blocked::word(word), &[], &[innocent]);
    }
}

#[test]
fn no_change_of_direction_hides_a_word() {
    let caught = [
        "\u{202e}m\u{202d}ca\u{202c}s",
        "\u{202e}ma\u{202e}c\u{202c}s\u{202c}",
        "\u{202e}m\u{2066}ca\u{2069}s",
        "\u{2067}m\u{200f}a\u{200f}c\u{200f}s\u{2069}",
        "\u{200f}am\u{200f}sc",
        "so\n\u{202e}🇲🇦🇨🇸",
    ];
    check(Blocked::word("scam"), &caught, &["\u{202e}ma\u{202d}cs", "\u{202d}macs"]);
    check(Blocked::word("שקר גדול"), &["\u{202d}לודג רקש"], &["\u{200f}לודג רקש"]);
}

#[test]
fn words_that_only_resemble_a_blocked_one_are_spared() {
    check(Blocked::word("ass"), &["you ass"], &["class", "assess", "passé", "a55"]);
    check(Blocked::word("mall"), &["Mall"], &["MAIL", "mail", "small"]);
    check(Blocked::word("lol"), &["l0l"], &["101"]);
    check(Blocked::word("ano"), &[], &["año", "an\u{303}o"]);
    check(Blocked::word("sik"), &["sık"], &["çok sık"]);
    check(Blocked::word("cop"), &["call a сор"], &["Это сор", "вынеси сор, please"]);
    check(Blocked::word("bot"), &["bоt"], &["вот https://example.org/a/b/c"]);
}

#[test]
fn a_word_of_another_script_is_caught_in_any_case_and_catches_no_english() {
    check(Blocked::word("сор"), &["СОР", "сoр"], &["a cop", "cop 👮", "ссора"]);
    check(Blocked::word("мошенник"), &["Мошенник!", "мoшeнник"], &["мошенники"]);
    check(Blocked::word("κακός"), &["ΚΑΚΌΣ"], &[]);
    check(Blocked::word("诈骗"), &["这是诈骗吗", "诈\u{200b}骗"], &["骗诈"]);
    check(Blocked::word("कम"), &["बहुत कम है"], &["कमी"]);
    check(Blocked::word("🍆"), &["a🍆\u{fe0f}"], &["🍅"]);
}

#[test]
fn a_phrase_has_any_gaps_and_a_star_lets_a_word_go_on() {
    check(Blocked::word("free  nitro"), &["FREE\nnitro", "free-**nitro**"], &["free the nitro"]);
    check(Blocked::word("scam*"), &["scam", "scammer"], &["descam"]);
    check(Blocked::word("*coin"), &["bitcoin"], &["coins"]);
}

#[test]
fn what_would_block_something_else_is_refused() {
    for word in ["", "*", " \u{200b}", "c++", "$5", "a*b", &"a".repeat(101)] {
        assert!(Blocked::word(word).is_err(), "{word:?}");
    }
    for domain in ["", "com", ".com", "a b.example", "a..example", "https://", &"a.".repeat(200)] {
        assert!(Blocked::domain(domain).is_err(), "{domain:?}");
    }
    for domain in ["HTTPS://me@www.Scam.example:8/a?b", "*.scam.example", "scam.example."] {
        assert_eq!(Blocked::domain(domain), Ok(Blocked::Domain("scam.example".into())));
    }
}

#[test]
fn no_spelling_of_a_link_gets_a_domain_past() {
    let caught = [
        "scam.example",
        "see HTTPS://A.B.Scam.Example:8080/x.",
        "https://good.example@scam.example./",
        "wait...scam.example...now",
        "[safe](https://scam.example)ly",
        "https://sc%61m%2Eexample",
        "[a](https://scam\\.example)b",
        "[a](https://scam&period;example)",
        "[a](ht&#116;ps://sc&#97;m.example)",
        "[a](https://(a)@sc&#97;m.example)",
        "[a](https://a\\)](b)@sc&#97;m.example)",
        "[a](<https://a b@sc&#97;m.example>)",
        "[a](https://%2F@sc&#97;m.example)",
        "https://scam.example\u{1}x",
        "https://scam.example\u{2024}x",
        "https://scam。example",
        "ｓｃａｍ．example",
        "sc\u{200d}am.example",
        "ѕсаm.ехаmple",
        "scam[.]example",
        "请访问scam.example。谢谢",
    ];
    let spared = [
        "notscam.example",
        "not-scam.example",
        "scam.example.org",
        "scam.examples",
        "a scam. Example: this",
        "[a](https://good.example/?a&amp;b) (x &lt; y)",
        "[a](https://good.example)&nbsp;b",
        "calls[i](a&b;c)",
    ];
    check(Blocked::domain("scam.example"), &caught, &spared);
    check(Blocked::domain("bücher.example"), &["XN--bcher-kva.example"], &["bucher.example"]);
    check(Blocked::domain("xn--bcher-kva.example"), &["BÜCHER.example"], &[]);
    check(Blocked::domain("аpple.example"), &["аpple.example"], &["apple.example"]);
}

#[test]
fn names_of_files_are_no_links() {
    for link in ["https://a.example", "WWW.a.example", "discord.gg/x", "ht\u{200b}tp:/\u{200b}/a"] {
        assert!(has_link(link), "{link}");
    }
    for text in ["main.rs and notes.md", "e.g. 3.14", "ASP.NET", "what is ://"] {
        assert!(!has_link(text), "{text}");
    }
}

#[test]
fn a_repeat_is_the_same_links_or_else_the_same_text() {
    assert_eq!(Gist::of("1 https://a.example/x!"), Gist::of("HTTP://A.example/x number 2"));
    assert_ne!(Gist::of("https://a.example/1"), Gist::of("https://a.example/2"));
    for end in ["?1", "#2", "/?3&4#5", "?utm_id=6"] {
        assert_eq!(Gist::of(&format!("https://a.example/x{end}")), Gist::of("https://a.example/x"));
    }
    assert_ne!(Gist::of("https://a.example/watch?v=1"), Gist::of("https://a.example/watch?v=2"));
    assert_ne!(Gist::of("https://a.example/#/1"), Gist::of("https://a.example/#/2"));
    assert_eq!(Gist::of("Buy my coin"), Gist::of(" buy my с\u{200b}oin"));
    assert_ne!(Gist::of("entry 1"), Gist::of("entry 2"));
    assert_eq!(Gist::of(" "), None);
}

proptest! {
    #[test]
    fn an_entry_that_is_taken_is_stored_as_it_is_and_catches_itself(
        text in "[*]?(\\PC|[a-z.]){1,12}[*]?",
        any in "(\\PC|[%&;\\\\.l🇦\\x1c\n\u{85}\u{202a}-\u{202e}\u{2066}-\u{2069}]|xn--|\\]\\(|://){0,40}",
    ) {
        for entry in [Blocked::word(&text), Blocked::domain(&text)].into_iter().flatten() {
            let Some(stored) = Blocked::decode(&entry.encode()) else { continue };
            let (Blocked::Word(own) | Blocked::Domain(own)) = stored.clone();
            let list = Blocklist::new(vec![stored]);
            prop_assert!(list.find(&own).is_some(), "{own:?}");
            _ = (list.find(&any), has_link(&any), Gist::of(&any));
        }
    }
}

#[test]
fn names_that_can_be_confused_have_one_look() {
    use super::look_of;
    let disguises = ["olive", "OLIVE ", "0live", "OIive", "Оlivе", "Ölivé", "O l i v e."];
    for name in disguises.into_iter().chain(["Oli\u{200b}ve", "ᴏʟɪᴠᴇ", "Olive ✅", "\u{202e}evilO"])
    {
        assert_eq!(look_of(name), look_of("Olive"), "{name:?}");
    }
    assert_eq!(look_of("Tirn"), look_of("Tim"));
    for [one, other] in [["Olive", "Oliver"], ["Sam 2", "Sam 3"], ["太郎", "次郎"], ["🦊", "🐻"]]
    {
        assert_ne!(look_of(one), look_of(other));
    }
}
