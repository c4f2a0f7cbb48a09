#!/usr/bin/env python3
import sys,subprocess,re,collections
o=subprocess.run(['perf','script','-i',sys.argv[1],'-F','comm,ip,sym,dso','-G'],capture_output=True,text=True).stdout
C=collections.defaultdict(collections.Counter);S=collections.Counter();n=0
for l in o.splitlines():
    m=re.match(r'\s*(.+?)\s+([0-9a-f]{5,}) (.*) \((.*)\)$',l)
    if not m: continue
    t,_,s,d=m.groups(); n+=1
    if 'kernel' in d: c='KERNEL'
    elif 'libc' in d: c='libc'
    elif 'vdso' in d: c='vdso'
    elif re.match('_?mi_|.*rust_(de|re)?alloc|kestrel::allocator',s): c='malloc'
    else: c=re.match(r'[<&]*(?:mut )?(\w*)',s)[1]
    C[t[:9]][c]+=1;C['ALL'][c]+=1
    if len(sys.argv)<4 or re.match(sys.argv[3],t): S[s[:130]]+=1
print(n)
for t,c in sorted(C.items(),key=lambda x:-x[1].total()): print(t,f'{100*c.total()/n:.1f}:',' '.join(f'{k} {100*v/n:.1f}' for k,v in c.most_common(22 if t=='ALL' else 13)))
for s,v in S.most_common(int(sys.argv[2])): print(f'{100*v/n:.1f} {s}')
