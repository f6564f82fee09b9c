import { SmilePlus } from "lucide-react";
import { useEffect, useState } from "react";
import { Autocomplete, Dialog, DialogTrigger, ListBox, ListBoxItem, Popover } from "react-aria-components";
import emojiNames from "unicode-emoji-json/data-by-emoji.json?url";
import { complain } from "../state/overlays";
import { IconButton } from "../ui/Button";
import { SearchField } from "../ui/Form";
import { number } from "../ui/format";

const COMMON = "👍 ❤️ 😂 🎉 🙏 👀 🔥 ✅ 😀 😊 😍 🤔 😮 😢 😅 😎 👋 👏 🙌 💪 🤝 👎 🤷 🫡 💯 ✨ ⭐ 🌊 🌱 ☕ 🍻 🚀".split(
  " ",
);
const SHOWN = 48;

export function EmojiButton({ label, onPick }: { label: string; onPick(emoji: string): void }) {
  const [open, setOpen] = useState(false);
  const pick = (emoji: string) => {
    setOpen(false);
    onPick(emoji);
  };
  return (
    <DialogTrigger isOpen={open} onOpenChange={setOpen}>
      <IconButton icon={SmilePlus} label={label} />
      <Popover className="popover" placement="top end">
        <Dialog className="emoji-picker" aria-label="Emoji">
          <Picker onPick={pick} />
        </Dialog>
      </Popover>
    </DialogTrigger>
  );
}

function Picker({ onPick }: { onPick(emoji: string): void }) {
  const [names, setNames] = useState<Record<string, { name: string }>>({});
  const [typed, setTyped] = useState("");
  // As data, and never as a script: once `moot app` has stopped, anyone on this computer may answer at its port.
  useEffect(() => {
    fetch(emojiNames)
      .then((response) => response.json())
      .then(setNames, complain);
  }, []);
  const query = typed.trim().toLowerCase();
  const matches = query ? Object.keys(names).filter((emoji) => names[emoji]?.name.includes(query)) : COMMON;
  return (
    <Autocomplete inputValue={typed} onInputChange={setTyped}>
      <SearchField label="Find an emoji" autoFocus />
      <ListBox
        aria-label="Emoji"
        layout="grid"
        onAction={(emoji) => onPick(String(emoji))}
        renderEmptyState={() => <p className="help">None has that name.</p>}
      >
        {matches.slice(0, SHOWN).map((emoji) => (
          <ListBoxItem key={emoji} id={emoji} textValue={emoji} aria-label={names[emoji]?.name}>
            {emoji}
          </ListBoxItem>
        ))}
      </ListBox>
      {matches.length > SHOWN && <p className="help">{number(matches.length - SHOWN)} more: keep typing</p>}
    </Autocomplete>
  );
}
