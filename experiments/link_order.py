import collections,re
S={}
for l in open('syms'):
    p=l.split()
    if len(p)==4:S[p[3]]=S.get(p[3],0)+int(p[1],16)
for name,st in(('exact',lambda s:s.split('.llvm.')[0]),('names',lambda s:re.sub(r'17h[0-9a-f]{16}E.*','17h',s))):
    Z,C=collections.Counter(),collections.defaultdict(collections.Counter)
    for s,z in S.items():Z[st(s)]+=z
    for l in open('samples'):
        p=l.split();C[st(p[-2])][p[0].split('-')[1]+p[1][:5]]+=1
    G=collections.defaultdict(list)
    for s,c in C.items():
        n=sum(c.values());g,k=c.most_common(1)[0]
        if not Z[s] or Z[s]/n>(3000 if name=='exact' else 1000):continue
        G[g if k>n*.7 else '',Z[s]/n>30,Z[s]/n>200].append(s)
    print(name,sum(map(len,G.values())),sum(Z[s] for g in G.values() for s in g))
    open(name+'.ld','w').write('SECTIONS { .text.hot : {\n'+''.join('*('+' '.join(f'.text.{s}*' for s in G[g])+')\n' for g in sorted(G))+'} } INSERT BEFORE .text;\n')
N={s:Z[s]/sum(c.values()) for s,c in C.items() if Z[s]}; L=sorted(N,key=N.get)
for name,n in(('n1000',1000),('n2000',2000)):
    print(name,sum(Z[s] for s in L[:n]))
    open(name+'.ld','w').write('SECTIONS { .text.hot : {\n'+''.join(f'*(.text.{s}*)\n' for s in L[:n])+'} } INSERT BEFORE .text;\n')
