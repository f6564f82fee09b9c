import { Sprout } from "lucide-react";
import { useState } from "react";
import { PeopleList } from "../people/PeopleList";
import { showProfile } from "../people/Profile";
import { useCommunity } from "../state/community";
import { SearchField, Segments } from "../ui/Form";
import { count } from "../ui/format";
import { Empty } from "../ui/States";
import { Section } from "./Section";

const LISTS = [
  ["members", "Members"],
  ["banned", "Banned"],
] as const;

export function MembersPage() {
  const { members, description } = useCommunity();
  const [list, setList] = useState<"members" | "banned">("members");
  const [query, setQuery] = useState("");
  return (
    <Section
      title={count(members, "member")}
      about={description}
      action={<Segments label="List" options={LISTS} value={list} onChange={setList} />}
    >
      <SearchField label="Find by name or key" value={query} onChange={setQuery} />
      <div className="list-box tall">
        <PeopleList
          key={list}
          of={list}
          query={query}
          empty={<Empty icon={Sprout} title="Nobody is banned" />}
          onChoose={(person) => showProfile(person)}
        />
      </div>
    </Section>
  );
}
