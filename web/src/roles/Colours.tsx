import { ColorSwatch, ColorSwatchPicker, ColorSwatchPickerItem } from "react-aria-components";
import { hexColour } from "../ui/format";

export const FIRST_COLOUR = 0x3f7fd0;
const COLOURS = [FIRST_COLOUR, 0x2f9e6b, 0xd9a023, 0xd9662b, 0xcc4444, 0xc2569b, 0x8560c9, 0x7d8794];

export function Colours({ value, onChange }: { value: number; onChange(colour: number): void }) {
  return (
    <ColorSwatchPicker
      className="swatches"
      aria-label="Colour"
      value={hexColour(value)}
      onChange={(colour) => onChange(colour.toHexInt())}
    >
      {COLOURS.map((colour) => (
        <ColorSwatchPickerItem key={colour} color={hexColour(colour)}>
          <ColorSwatch />
        </ColorSwatchPickerItem>
      ))}
    </ColorSwatchPicker>
  );
}
